# What-if answers that the real operation contradicted

**Found by** a model-made tester, on real processes.

## A flow's own reservation

**Symptom.** `what-if flow` with a new source for a stored flow gave `no_capacity`, and the same put was installed.

**Cause.** A negotiation credits a flow's paths on the assumption that they start at the request's source, so the dry run
credited none if the source differed. Nor did it credit the reverse direction of a flow that stops being bidirectional.

**Fix.** A put with another match removes the stored flow. The dry run now passes all its paths, each with its own source
domain, and both directions may use their bandwidth.

**Cost.** None. **Test.** `PlacementQueryTest`.

## A drained link

**Symptom.** `what-if cut` called 60 flows `rerouted`, although their only detour was drained. The cut rerouted none.

**Cause.** The assessment copies the entries of the real plan, and a plan replaced its entries for a drained domain, but not
for a drained boundary link. Only the activation rejected them, so those flows also lost the speed of their plan.

**Fix.** The plan's audit replaces such entries. It visits the plans in turn, so the assessment also checks each entry's links
and transit domains before it copies one.

**Cost.** A drain rebuilds the entries that cross its links.

**Tests.** `CutAssessmentTest.assessmentAvoidsElementThatIsDrainedAfterPlanning` and `planAvoidsLinkThatIsDrainedAfterPlanning`.
