# A history gave the previous cause for a move that a child had made

The limit was [fixed later](../status-without-evidence.md#unlogged-facts), and both pins pass.

**Found by** a model-made tester, on real processes.

**Symptom.** A region repaired a flow, or moved it for a drain, and the entry repeated the flow's previous cause, such as `request`. The test showed the same for a domain's repair of a local flow.

**Cause.** Only the group that moved the flow set its cause.

**Fix.** A change that a child makes to an installed flow has the cause `path_failure`, or `maintenance` if a region sets `IngressStatus.is_maintenance`. It costs that one field.

**Limit.** A Hello lacks the field, so a region's drain while it has no session shows as `path_failure`. If the top group restarts meanwhile, the entry repeats the previous cause (`request` in the test); the reason is not traced.
`historyHasTheCauseOfADrainInARegionWithoutASession` and `historyHasTheCauseOfADrainInARegionDuringARestartOfTheParent` are expected to fail.

**Test.** `FlowHistoryTest.historyHasTheCauseOfAChildsMove`.
