# A full link blocked the moves of its own flows

**Found by** two model-made testers. Twenty flows filled a link that their old and new paths share. A drain of another link showed `blocked` with `no_capacity`,
a reoptimization moved one flow, and an import that changed only priorities was refused for up to 21 s.

**Cause.** A moving flow is reserved twice on a shared link, so the residual is negative. That took the credit of the next flow's own reservation.
Also, while a silent switch had a stale path anywhere in a domain, every negative residual there counted as a conflict with it.

**Failed attempts.**

- Counting a negative residual as zero beside any credit (920257f6) let flows keep a link that a released liar had overbooked, which nine cases of
  `LiarRecoveryTest` showed. The ledger cannot tell the two kinds of deficit apart.
- Forgetting a drain's `no_capacity` refusals whenever a flow has moved (3e78479c) moved two flows a second, and helped only drains. It stays, for a flow
  that needs the free part of a link on which others are moving.

**Fix.** The group that routes a flow knows whether an inspection has evicted one of its paths. If not, its request has `keeps_reservations`, and every tier accepts a link
on which one present path has the whole requested bandwidth. That never raises the link's load, since a flow sends on one version at a time.
A domain counts stale paths by link, and only those links have conflicts.

**Cost.** One more field in `LegRequest`. A child that ignores it behaves as before.

**Limit.** A link that a stale path crosses may really be overloaded, so a move needs free capacity there until the silent switch returns or is fenced.

**Tests.** `FullLinkTest`, `StalePathTest.flowMovesOverAFullLinkThatNoStalePathCrosses`, `DrainProgressTest.flowsMoveOverLinksThatTheyFill`.
