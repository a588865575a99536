# Checks that had been loosened

A model-made review, by a model that wrote none of these changes. It covers the simulator's widened checks, and every test of release 0.3.0 that lost lines since.

## The simulator

Each allowance with a count was switched off for 5,000 seeds, 1,500 of them with three tiers, and all but the first for 10,000 more.

| Allowance | Seeds that needed it | Result |
| --- | --- | --- |
| `degraded` for ever, after any failure on the path | 6 | All six cleared, five within 120 s and one within 700 s: it takes 512 packets. The check now waits for that, and then requires `ok`. |
| Any domain may shut a path on the clock of the ingress's domain | 0 | Removed. It excused a late removal of a repaired route. `RepairedPathTest` pins the 0.9 s that the check still allows. |
| A flow "in preparation" may hold any link's capacity for ever | 0 | It now explains only a reservation, and no longer the refusal of a flow that could avoid the liar. |
| `deleted` while a fenced switch has the entry | not measured | It hid [a fault](bug-early-deleted.md), and was removed with its fix. In its place, a delete may stay pending while its ingress switch has no power. |
| Outages while the ingress switch has no power | 0 | Kept: such a path is really down. |

`PlanContainmentTest` allows 1,300 ms for one deadline of 1 s. The cases take at most 1,220 ms, which includes the reroute itself, so the limit hides no second deadline.
The wait in `IngressTest` is the interval of the report that it then checks, with the same assertions.

## Tests

| Test | Finding | Result |
| --- | --- | --- |
| `NetworkUpdateTest.refusalAfterTheCheckIsRolledBack` | It no longer drained between the check and the change, and [such a drain was lost](bug-drain-ended-by-network-change.md). | Fixed, with a test of that case. |
| `QueueAndMeterTest.floodOfShortestFrames…` | It allowed 3 kbit/s above the reservation, and up to six times the real burst. | The rate's earlier limit is back, and expected to fail. The bursts have literal limits. |
| `BehaviorTest.labelFloodExceedsReservationOnlyWithoutMeters` | It took its limit from the formula under test. | A literal limit. |

The other changes follow a new signature, or a documented value such as the drain time of 4 s, and are as strict as before.

## A second review

Another model that wrote none of the changes read those of the checkers again.

| Check | Finding | Result |
| --- | --- | --- |
| The judge's refusals | It excused every pinned flow that had once had a path, and counted former members of a diversity group. | It searches a pinned flow's former paths, and counts only present members. `RelatedFlowsTest` shows both. |
| The simulator's pending deletes | The ingress of any past revision excused one. | Only that of the last installed revision, or a later one, does. |
| The rate of a flood | The earlier limit was back for one of four cases. | The expected-to-fail test has all of them. |
| A hop's burst | It grew from 17, 257 and 474 kbit to 60, 607 and 2,471, so that [conforming flows](bug-conforming-flows-lose-packets.md) lose nothing. A neighbour can use it to delay its class. | An open breach of containment: `QueueAndMeterTest.burstOfANeighbourIsShort` has the earlier limits, and is expected to fail. |
