# Flows that fitted stayed refused for 3 s after a planned cut

- **Found by** the lab's judge, in three real runs of the fiber cut of `wolders` with [plans as holds](../plans-as-holds.md): 9 to 23 flows were refused from 1 to 3 s after the cut, although the tables had room for them.
- **Cause,** from a simulated trace: the room was held by the 200 to 300 flows that the activation had left, and they took 2 s to use or release it.
  - About 60 of them had no path. Each took two updates, and counted as unresolved demand throughout, so the grants of the others waited their whole deadline.
  - 330 flows had got one path from the plan, which had refused their pairs. Each sought a standby again with holds, and 270 found none.
  - All 1,900 planned refusals were negotiated again, and the plans were rebuilt, at the same time.
- **Fix:** an activation admits the flows without a path first, so those that must wait for a moved survivor have one left. The search for a refused standby holds nothing until it has found one, and no grant waits for it.
  The engine takes over the proofs of the other refusals (`PlannedRefusals`), and the domains test their conditions on the real ledger. Plans are rebuilt slowly for 4 s after a failure, instead of 1 s.

  | Single simulated runs | Left without a path | Flows that start an update | Median of the grants, s | False refusals at 3 s |
  | --- | ---: | ---: | ---: | ---: |
  | Proofs taken over; rounds of 200 ms | 64 | 980 | 1.69 | 85 |
  | All changes; rounds of 160 ms | 10 | 911 | 1.10 | 12 |
  | All changes; rounds of 40 ms and 0.6 of the parent's measured CPU time | not counted | 843 | 1.83 | 0 |

  In three real runs with the fix, the judge found none.
- **Cost:** if a link has less room than the plan expected, the standby of a disconnected flow can precede the standby of a more urgent flow that has a path. A second cut finds no plan for 3 s longer.
- **Tests:** `PlannedRefusalTest.disconnectedFlowsDoNotWaitForAMovedSurvivor` and `RefusalRetryTest.flowsThatAPlanHasRefusedAreNegotiatedOnlyOnceCapacityIsFreed`.
