# Members of a diversity group shared a link

**Found by** a model-made tester, on real processes.

**Symptom.** A pinned flow joined a group from the link of a pinned member, and moved. After both links had failed and the first had returned, both
flows were installed on it.

**Cause.** A returning pinned path need not avoid the paths that it once existed beside. The path from before the join was recorded as such a
neighbour, although it had not been placed for the group.

**Fix.** Only the loss of a path that was placed for the group records its neighbours. A pair that 0.3.0 recorded wrongly stays in that flow's record.

**Cost.** None.

**Test.** `PinnedFlowTest.pathFromBeforeAJoinDoesNotLetMembersShareALink`.

The remaining cases are fixed in 0.5.0: see [Provisional paths](../provisional-paths.md).
