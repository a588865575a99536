# What-if answers that the real operation contradicted

**Found by** a model-made tester, on real processes.

## A flow's own reservation

**Symptom.** `what-if flow` with a new source for a stored flow gave `no_capacity`, and the same put was installed.

**Cause.** A negotiation credits a flow's paths on the assumption that they start at the request's source, so the dry run
credited none if the source differed. Nor did it credit the reverse direction of a flow that stops being bidirectional.

**Fix.** A put with another match removes the stored flow. The dry run now passes all its paths, each with its own source
domain, and both directions may use their bandwidth.

**Cost.** None. **Test.** `PlacementQueryTest`.
