# A second return to the same old disks removes a later flow's hop (since fixed)

**Found by** a model-made tester, on real processes. The [fix for a switch that never connected](bug-absent-switch-keeps-deleted-hops.md) caused it.

**How it showed.** Every group returned to old disks, a flow was put, its ingress switch was disconnected, and every group returned to the same disks again.
After a restart of all parent replicas, the flow lost every packet. `parent_state_lost` came only when the switch reconnected.

**Cause, by reading.** Both logs skip a random number of labels from the same counter. If the second ends just above the first, which is 22% of cases by arithmetic,
`Counters.isRecentLabel` takes the lost label for its own. Only the leader that skipped knows better.

**No fix was attempted.** The log would have to store where its last skip ended. The earlier fix stays, since its bug needed no lost disk.

**Test.** `UnverifiedLogTest.laterFlowStaysAcrossFailoversAfterRepeatedReturnsToOldDisks` is expected to fail.

What this left open was closed by [one rule for lost state](../orphans.md), which replaced the mechanisms above.
