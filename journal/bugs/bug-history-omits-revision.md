# A history omitted an acknowledged revision

**Found by** a model-made tester, on real processes.

**Symptom.** If one batch or two concurrent clients changed a flow twice, its history had only the second revision.

**Cause.** An entry was made from the flow's record at the end of a controller step.

**Fix.** A request that replaces a revision first keeps the entry that the revision still needs. That also covers a repair whose record was postponed.

**Cost.** None measured.

**Test.** `FlowHistoryTest.revisionThatIsReplacedInItsStepHasAnEntry`.
