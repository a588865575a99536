# Second containment review

A model-made review, by a model that wrote none of the reviewed code. It read the update engine, detection, inspection,
contingency plans and regions, wrote each suspicion as a simulator test, and ran that test before changing anything.
It did not end with a round that found nothing: one finding is open.

## Round 1: plans, and the cost of one message

| Lie | Before | Fix | Test |
| --- | --- | --- | --- |
| A source says in its Hello that it adopted a flow, and its path then fails | The parent threw: COMMITTING to COMMITTING | An entry is stale while its flow awaits its ingress | `activationIgnoresFlowWhoseSourceClaimsToHaveLostItsState` |
| A source calls its first leg broken, and keeps the path | 16 Mbit/s admitted to a link of 10 | The activation releases the path | `sourceCannotKeepCapacityThatActivationGaveAway` |
| A neighbour flaps a planned port while the parent is paused | No local repair for all 20 s | One wait of 400 ms in 2 s | `flappingPortDoesNotStopLocalRepairsOfNeighbour` |
| Ready, but no forwarding | 4,065 ms; 4,780 ms if idle | Probe again after Go: 1,230 ms | `falseReadyDelaysFlowByOneDeadline` |
| No Ready, and then no reply | 1,460 ms | The wait counts toward the deadline | `withheldReadyCountsTowardTheDeadlineOfTheNegotiation` |
| One neighbour's port cut after each activation | A bystander waited 1,695 ms | All suspensions share a fifth of the time | `failuresThatNeighboursReportDoNotKeepTheEngineSuspended` |
| A rejecting Ready | The whole plan dropped | Commit the entries that avoid one domain | `rejectingReadyDropsOnlyEntriesThatCrossTheLiar` |
| Each entry invalidated at once | 2,528 rounds in 20 s for one flow | 4 in 5 s; a rebuild once in 30 s | `invalidatingEveryEntryCausesLimitedNegotiations` |
| Legs called broken in every plan | 500 entries, with a budget of 90 | One budget for each witness | `falseBrokenLegsDoNotMultiplyEntries` |
| Interior risks that come and go | An honest plan rebuilt 20 times in 20 s | A share and a rate for each domain | `changingInteriorRisksRebuildFewPlansOfOthers` |
| An SRLG added in an inspection | That SRLG's count fell, and its plan closed | A correction updates the count | `srlgAddedByInspectionDoesNotCancelPlanOfOthers` |
| FAILED from a proven liar | Flows moved without a probe | Ignored | `falseFailureFromProvenLiarMovesNoFlow` |
| Getting quarantined | Its entries stayed, unusable | They are planned again | `entriesThroughQuarantinedDomainArePlannedAgain` |
| A Hello whose keys collide in fastutil's invertible hash | 6 s of CPU for 100,000 keys; 17 to 46 s for 200,000 | `java.util` maps, a tree, or a salt | `ReportCostTest` |
| One late port failure, repeated in a report | 4 s of CPU | Once for each report | `ReportCostTest` |

Wrong guesses:

- Unknown protobuf fields cannot inflate a region's Hello: the transport discards them. Nor can one domain use up its region's byte rate,
  which grows with the region's domains.
- Limiting the negotiations alone left 793 rounds. The liar made the plan's routes obsolete, and each rebuild reset the count.
- The chain of suspensions needs exact timing. Of six intervals from 332 to 360 ms, only 340 ms exceeded the bound.
- The new tests' first bound was 1,200 ms. A deadline has an allowance for congestion even in an idle simulation, so it is 1,300 ms.
  Each of them exceeded that before its fix too.

## Round 2: three tiers

A region has the honest domain h, followed by the blackhole x. A bystander crosses only h. It lost its path in two ways (`RegionContainmentTest`).

1. The region counted all its outer ports as one neighbour. So x seemed to be on every way through h, and h was excluded.
2. The losses cannot tell h from x, so the region excluded neither, and went on offering legs through both. With three regions on each
   side, the top group then excluded the whole region. With two on one side it did not, which hid this at first. The region now offers no transit leg
   through all members of such a set.

While h is suspect, the region reports x's counter for its entry port, but it charged a loss at that port to h. That is fixed too, although no test
turned it into harm.

## Round 3: seeds and the lab

With plans on, 12 of 20,000 seeds failed after round 1, and 8 before it; the fixes shift the random numbers. Four of the 12 were traced: two had lost
disks, one is a refused flow that was not retried with `maxRetryCount` 1, and one is the open finding.

After round 2, 5,000 seeds with three tiers passed. A throwaway variant of `RandomLiar` also forged plan reports with real plan and leg IDs: 3 of 8,000
seeds failed, each before any domain was compromised.

In the lab, `small` had carrier-1 compromised 100 ms before the cut of `long-haul-1`, and recovered 8 s after it. Each cell is one run on a
saturated machine with 8 cores: p50 and p99 of `lab judge --outside carrier-1`, in ms. All six had no violation.

| Behavior | With plans | Without |
| --- | --- | --- |
| honest | 247, 577 | 539, 754 |
| `false_ack` | 206, 537 | 778, 3,791 |
| `stall` | 174, 6,874 | 1,049, 4,129 |

The tails of 4 to 7 s were not traced, so it is unknown whether those flows had a path that avoids the liar. On `regions`, `fiber-cut-blackhole` (twice) and
`region-blackhole` had no violation. Eight earlier runs of `small`, whose liar never recovered, failed with `flow_pending`, before and after the fixes.
The one flow that was examined had been requested 1.9 s before the end.

**Open then, and [fixed since](deadline-accounting.md).** A domain that withholds its rules after a plan was built keeps the dormant entry, which passes probes and drops data. So the probe after Go
arrives, and only the counters of real traffic find it. An idle standby stays on that route. A selective blackhole can do the same without plans, but
plans give that power to `false_ack`, and the simulator's reroute check fails on it. `docs/security.md` lists the other weaknesses that another design could remove.

## Changed tests

| Change | Verdict |
| --- | --- |
| `RegionTest.answersRequestsThatRegionIgnores` expects `PENDING` and `REMOVAL_UNCONFIRMED` | Right. The switch still forwards the flow, so `DELETED` broke `TrueStatus`. The check of the reservation stayed. |
| `LocalRoutingTest` and `SessionTest` settle between down and up | Right: only a current loss of signal may shut a path. But neither covered a flap within one step any more, so `SessionTest.renewsTokenAfterFlapWithinOneStep` now does. It passed at once. |

## The replaced key

While three parent replicas recover, a key that was revoked since their last run can endorse the store. That is a choice of availability, not a limit:
the group could wait for `force-recovery` instead. By reading, the window is wider than it sounds. A liar can claim to be one of the three, and a
replica with an old disk applies only the revocations that this disk knew. It was [removed later](known-weaknesses.md).
