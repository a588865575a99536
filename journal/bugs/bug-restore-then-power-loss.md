# A flow that a restore discarded blocks its domain after a power loss

**Open.** **Found by** a model-made tester, on real processes. It is a cost of the [fix for old disks](bug-old-disks-behind-disconnected-switches.md).

**How it showed.** Every group took a backup, a flow was put, its ingress switch was disconnected, and every group was restored. Later all controllers and the other switches restarted.
When the switch returned, its domain raised `parent_state_lost` and took no command, although every disk was intact.

**Cause.** After the power loss no child is intact, so the log is unverified, and an unknown flow at an unread endpoint counts as proof of a loss. The log does not record that the endpoint has been unread since a restore.

**No fix was attempted.** That record would be a new field. Undoing the earlier fix would remove confirmed flows instead of waiting for an operator.

**Test.** `UnverifiedLogTest.flowThatARestoreDiscardedBlocksNoChildAfterAPowerLoss` is expected to fail.

What this left open was closed by [one rule for lost state](../orphans.md), which replaced the mechanisms above.
