# A flow that leaves a frozen route is reserved twice

**Found by** a model-made tester, on real processes.

**How it showed.** After a restore, a put took over one of two orphans of a route. Their link had 3,750 of 2,000 kbit/s reserved. When the source domain flooded both routes, 1 of 200 packets of a flow that avoids it arrived in time.

**Cause.** The search credits a flow with its own reservation, but a frozen route got no command, and kept its whole rate.

**Fix.** `HopReduction` lowers a frozen route's hops by each path that has left it, if the source's survey had that path or an update was credited with it. A path that only the old log has lowers nothing, since the hops may have lost it before the survey.
That memory ends with the leader: a failover during the move left both reservations. So a hop is also limited to its known paths and its listed orphans, if their source has read every switch.
At first that excluded a source that had lost its requests. In the top group it need not: such an orphan keeps the rate of its meter until a put gives it another path.

**Cost.** None measured.

**Test.** `FrozenRouteTest`. The tester's script now shows 1,950 of 2,000 kbit/s, and 200 of 200 packets.

**Rejected, by reasoning.** Without the credit, the takeover of an orphan on a full link would be refused. A floor at the listed orphans' bandwidth would let a liar keep both routes by inventing orphans.

## Across a failover

Both reservations still stayed if the parent restarted during the move, while the source had an unread switch, whose orphans may need any rate. Logging the reduction had been rejected by reasoning, twice.

| Objection | Answer in `SealedRoutes` |
| --- | --- |
| The next leader cannot tell whether the hops have lost the path already. | The log has the hops from before the first move, and each path that leaves. Their difference is a bound, which can be applied any number of times. |
| The record could return with old disks, and throttle later flows. | Its route is sealed: no path joins it, even after it has thawed. |

A leader applies that bound beside its own memory, since old disks can lack some of the paths that have left.

**Cost.** Two new tables, with one record for each such route and each path that leaves it during the recovery. Later flows with the same legs get a second route.

**Tests.** The former pin `failoverReservesNothingTwiceForASourceWithAnUnreadSwitch`, failovers at four times of a move, and `oldDisksOfAMoveThrottleNoLaterFlow`.
