# Checks that had been loosened

A model-made review, by a model that wrote none of these changes. It covers the simulator's widened checks, and every test of release 0.3.0 that lost lines since.

## The simulator

Each allowance with a count was switched off for 5,000 seeds, 1,500 of them with three tiers, and all but the first for 10,000 more.

| Allowance | Seeds that needed it | Result |
| --- | --- | --- |
| `degraded` for ever, after any failure on the path | 6 | All six cleared, five within 120 s and one within 700 s: it takes 512 packets. The check now waits for that, and then requires `ok`. |
| Any domain may shut a path on the clock of the ingress's domain | 0 | Removed. It excused a late removal of a repaired route. `RepairedPathTest` pins the 0.9 s that the check still allows. |
| A flow "in preparation" may hold any link's capacity for ever | 0 | It now explains only a reservation, and no longer the refusal of a flow that could avoid the liar. |
| `deleted` while a fenced switch has the entry | not measured | It hid [a fault](bugs/bug-early-deleted.md), and was removed with its fix. In its place, a delete may stay pending while its ingress switch has no power. |
| Outages while the ingress switch has no power | 0 | Kept: such a path is really down. |

`PlanContainmentTest` allows 1,300 ms for one deadline of 1 s. The cases take at most 1,220 ms, which includes the reroute itself, so the limit hides no second deadline.
The wait in `IngressTest` is the interval of the report that it then checks, with the same assertions.

## Tests

| Test | Finding | Result |
| --- | --- | --- |
| `NetworkUpdateTest.refusalAfterTheCheckIsRolledBack` | It no longer drained between the check and the change, and [such a drain was lost](bugs/bug-drain-ended-by-network-change.md). | Fixed, with a test of that case. |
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
| A hop's burst | It grew from 17, 257 and 474 kbit to 60, 607 and 2,471, so that [conforming flows](bugs/bug-conforming-flows-lose-packets.md) lose nothing. A neighbour can use it to delay its class. | An open breach of containment: `QueueAndMeterTest.burstOfANeighbourIsShort` has the earlier limits, and is expected to fail. |

## A third review

A model-made review of a8659207 to 6ecb48e6, by a model that wrote none of the changes. No test or checker was loosened to hide a fault.

| Check | Verdict |
| --- | --- |
| `SynchronizationTest`, the case `300, false` | It required the 3 s timeout that the README listed as a bug, so it had to go. Its replacement did not check when the switch becomes unavailable; now it does, for 300 and 3,000 changes. No longer tolerated: a switch with a backlog that applies fewer than 250 changes a second. |
| `RefusalCheck` | Stricter. It now also reports a pinned flow's new revision, and one that never had a standby. |
| `OvsQueuesIT`, `HostPrograms` | As strict. Only the order of the set-up and the reading of a file changed. |
| `MutationTest`, `RestoredParentTest` | Stricter: the added latency is gone, and the omitted case runs. |
| The formerly pinned tests | The same limits, timing and seeds. The network of `regionReusesCapacityOfFailedRouteWhileTopGroupIsDown` has one more domain, which its flows do not use. |
| The other tests | They follow a new signature, or have more cases. |

**The 14 tests pinned since e6f439c7** were run without the annotation. Each failed in its final assertion. Six lacked a check of their set-up or a control, and have one now. Two rows were wrong:

- An absent domain delayed an update through its region's new leader by 1,285 ms, not by "up to 1 s".
- A small excess of latency is missed also if it is constant. With a bound of 50 ms, links of 52 to 57 ms stayed `ok` for 45 s, and one of 59 ms was found. `smallConstantExcessIsFound` pins that.

**Promises that are weaker since e6f439c7.** The first four came with a fix or closed a report. They are left for the maintainers to decide.

| Promise | Change |
| --- | --- |
| Deleted flows are kept for the latest 100,000 deletes. | Only as many as a lower flow limit: [the heap](bugs/bug-deleted-flows-exhaust-heap.md). |
| A leader omits steps for up to 60 ms. | Up to 2 s: [the overloaded parent](bugs/bug-overloaded-parent-stalls.md). `docs/security.md` and `docs/agreement.md` now give that figure. |
| A plan covers diverse flows. | Not up to 1,024 entries [behind a more urgent flow](bugs/bug-plan-overtakes-urgent-flow.md). The exception for flows that [give up their surviving path](bugs/bug-plan-moves-survivor.md) was undone. |
| `no_path` means that no path joins the endpoints. | It includes [an unresponsive switch](bugs/bug-hung-switch-refused-as-no-path.md). Only the text changed; `docs/routing.md` already said "no usable path". |
| A full link never blocks the move of a flow that has a reservation on it. | `docs/domain-controller.md` now states the exception for stale paths. It remains a pinned bug. |

**Open limits that had no row** in the README now have one. They come from reading the journal, were not reproduced, and have no test yet.
The bound of [32 searches](bugs/bug-full-label-table-refusal.md) got none, since no network is known to exceed it.

## A fourth review

A model-made review of d2027696 to 1f61cd71, by a model that wrote none of the changes. It read the diff, and ran none of these tests. Each is as strict as before, and no checker changed.

| Test | Verdict |
| --- | --- |
| `InteriorVerificationTest.flowsStayOnADisconnectedSwitchWithoutALoopbackEntry` | Its set-up moved to a helper, with the same table, label and order. One `assertThat` there became a `checkState` of the same condition, which still fails the test. |
| `LiarReleaseTest.deniedPathForwardsUntilItsReplacement` | The same network, samples and 5 s, and still no outage. The new delay of the transit domain's reports is 0 ms in this case. |
| `RefusalRetryTest`, `RandomConditions` | They pass the new setting `maxWithheldEntryCount` as 1,024, the former constant. No random draw was added. |
| `LiarRecoveryTest.overbookLink` | It only gained lines, but they change the timing of two tests that had [failed in their set-up](bugs/bug-nested-region-timeout.md). The liar now replies once it has both Reserves. The link is still overbooked by the same flows within the same 200 ms, and the assertions are the same. |
| `ParentWarmUpTest` | Unchanged. It passes again because the product's warm-up now [withholds no entry](bugs/bug-plan-overtakes-urgent-flow.md), so the warm-up does not exercise a withholding. |

The other test files only gained cases and their helpers.
