# After a restore, a new flow fails the working route of a disconnected switch

**Open.** **Found by** a model-made tester, on real processes with Open vSwitch.

**How it showed.** The parent and west were restored while one of west's ingress switches was disconnected. About 0.8 s after a new flow to the same destination was put at another switch, the parent failed their common route.
When the switch returned, its flow was deleted and installed again, and lost 6 to 24 packets at 20 a second.

**Cause.** Not traced. It needs both groups to have lost state, and a flow after the backup. `Synchronizer.synchronizeHop` and `HopTable.applyHop` are the tester's leads. No fix was attempted, for lack of time.

**Test.** `UnverifiedLogTest.newFlowAfterARestoreFailsNoRouteOfALateSwitch` is expected to fail. It checks the route's failure, not the lost packets.

What this left open was closed by [one rule for lost state](../orphans.md), which replaced the mechanisms above.
