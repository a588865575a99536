# A leader that could not build its controller won every election

**Found by** a model-made tester, on real processes. One replica of a domain had an inconsistent store, and failed in 390 terms within 3 minutes, although a peer's store was intact.

**Cause.** After a controller's exception, the leader stepped down, and an ordinary election followed. The replicas defer to the longest log, and then to the lowest ID, so the same replica won again.

**Fix.** A domain's or region's leader whose controller throws now hands over to a random peer. If that peer cannot take over, an ordinary election follows, and the next failure draws again.

| Rejected, by reasoning | Why |
| --- | --- |
| A back-off before the replica stands again | Its peers defer to it for one election timeout, which every exception would then cost. |
| A fixed successor | It may be down, and two failing replicas could hand over to each other for good. |

**Cost.** If the chosen peer hangs, the election waits for the call's timeout. The inconsistent store is not repaired: that replica fails again whenever it leads, until it is replaced.

**Test.** `ControllerProcessTest.anotherReplicaLeadsIfOneCannotBuildItsController`. Without the fix, no other replica led within a minute.
