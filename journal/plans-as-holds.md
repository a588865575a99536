# Plans as cached holds

**Problem.** Plans used the allocator's negotiation, but had their own order, evictions, audit, pacer and withholding. Each gave capacity to the wrong flow in some case:
15 tests were pinned, and the planned fiber cut of `wolders` had 300 to 430 priority inversions.

The design was first written as d3ab0526, and reverted because no real run of it was as fast as the plans of 0.4.0. It has been in the product since 0.6.0: the order of priority is a promise, and
its cost is [recorded below](#the-third-attempt).

Figures marked *simulated* are single runs of that cut in the simulator, 5 s after the load, with the workload's changes and message delays up to 25 ms. They count no CPU time.
The cut affects 43,300 flows, so its p99 is that of the plan only while fewer than 433 are left to the engine. That number decided most choices.

## The bulk commit stays

| Option | Result |
| --- | --- |
| Hand each entry to the engine as an agreed demand, and delete Activate, Ready and Go | Not built. Without its negotiation, the engine costs the parent's thread about 38 µs a flow, or 1.6 s for this cut, against a p99 of 0.4 s. It would have removed an estimated 2,000 more lines. |
| Keep that commit, and replace all that decides who gets capacity | Chosen, since the cut must not become slower. The code shrank by only about 150 lines, where the goal was 2,500. |

So the activation still suspends the engine, and `Trigger`, `SuspensionLimit` and `RecentFailures` remain.

## Each change

All simulated. *Left* are the entries that had paths and got no Go.

| Change, cumulative | Unresolved at the cut | Left | Inversions |
| --- | --- | ---: | ---: |
| Entries keep revocable holds. At the cut, an entry waits if more urgent flows without a result could fill one of its links. | 201 flows, 9.4 Mbit/s | 6,010 | 72, before the end |
| An entry that has lost four holds waits 0.2 s, not 5 s. It may use its survivor's interior links at the activation. | 84 flows, 4.8 Mbit/s | about 4,000 | 158 |
| The flows without a result ask for holds with Activate, in place of the margin. A lower capacity displaces a hold only after 400 ms. | none; 56 had holds | 185 | 31 |

The credit for a survivor's links alone lowered the entries that a domain rejected from 188 to 62.

## Real runs

Single runs of the cut on a shared machine, where the cluster got about 20 cores. They show no speed: a quiet machine has yet to confirm the p99.

| Finding | Change |
| --- | --- |
| Plans that were built without a limit took the CPU from real flows. | The smaller plans and the changed flows share 250 running negotiations. They complete later than before. |
| Activate left 193 ms after the first report, and 41,299 entries were committed after 993 ms. `check-run` passed, with 16 inversions (2 disconnected) and a p99 of 4 s. | Fewer entries wait for the last Ready. |

Simulated, the final code has 54 inversions (2 disconnected), and 15 late refusals after 2 s. With the limit, a plan lacks more flows at the cut: 126.

## A second attempt

The commit was applied again, and timed on an otherwise idle machine with 32 vCPUs. **It kept the order, but was slower, so it stayed out.** These are single runs of the planned fiber cut, and all passed the independent checker.
*Wait* is the time for which the vCPUs waited for their host.

| Build | Wait, s | p50; p99, ms | Inversions | Flows that fit and are refused or pending after 2 s |
| --- | ---: | --- | ---: | ---: |
| The product, 4c0d5159 | busy | 498; 539 | 310 | 380 |
| d3ab0526 again, two runs | quiet | 561; 2,192 and 516; 2,284 | 2 and 16 | 439 and 414 |
| The product, 1cdbdb2e | 39 | 378; 419 | 309 | 298 |
| d3ab0526 with the two changes below | 143 | 574; 1,076 | 34 | 642 |
| The same | 6 | 483; 611 | 29 | 689 |

The lab's own judge reported 34 violations in the last run. They were not traced.

In the first runs, over 1% of the flows were left to the engine. Simulated, the plan never came to rest, even without requests: its refusals were retried, took slivers of capacity, and lost them again.

| Change | Effect, simulated without requests |
| --- | --- |
| `PlanDemands` retries 8 refusals at a time (12 in the real runs), and the others keep their results meanwhile | 250 rounds a second instead of 1,400. 279 flows were left to the engine instead of 432. |
| No grant waits for the retry of a planned refusal | Not measured alone |
| Rejected: one order for each rank, without the narrowest first | 300 flows were left, and 160 more were refused. |

What stands in the way: its median is 100 ms slower, which was not profiled, and the flows that it leaves need about 2 s on real processes. The product's plans have the second problem too.

## The third attempt

The second attempt's code was lost. One rule replaces its first change: **the retry of a planned refusal is a dry run,** which starts from the refusal's premises. The entry keeps its
result meanwhile, and is negotiated with holds only once the dry run has found paths. A retry then takes no capacity that another could see, so retries cannot make each other's proofs lapse.
At most 16 run at a time in a plan. Simulated with the workload's requests, a complete plan then takes about 800 rounds a second, and 200 to 300 flows are negotiated after the cut.

Three alternating real runs of the planned fiber cut, on an idle machine with 32 cores. All passed the independent checker.

| | Before (77361c9c) | Plans as holds (a32d3d91) |
| --- | --- | --- |
| p50, ms | 315, 329, 296 | 405, 375, 388 |
| p99, ms | 349, 385, 333 | 460, 422, 423 |
| p99.9, s | 1.9 to 2.1 | 2.6 to 3.1 |
| Inversions (disconnected) | 351, 378, 361 (0) | 53, 81, 40 (1, 0, 0) |
| Flows refused at the end | 1,760 to 1,790 | 1,976 to 2,003 |
| False refusals of the lab's judge | 0 | [23, 18, 9](bugs/bug-false-refusals-after-planned-cut.md) |

After the fix of those false refusals, three more runs (d7d80fc8, not alternating) passed both checkers. They had a p50 of 370, 396 and 339 ms, a p99 of 419, 432 and 381 ms, and a p99.9 of 2.4 to 2.7 s.
No disconnected flow was an inversion; the sampled standbys were 49, 85 and 91 after 2 s, and 48, 119 and 140 after 10 s. 524, 475 and 454 flows that fitted were refused or pending after 2 s, and none after 5 s.

The further refusals are what the order costs. Simulated, about 110 fewer flows of priorities 6 and 7 lack their standby, and 370 more of priorities 3 to 5, which are narrower.

## Wrong guesses

- **A plan lacks about five flows, so the grant rule contests few entries.** It lacks 50 to 80. Each real change on a full link displaces an entry, which displaces others, and a wide one
  leaves room that narrow ones take and lose again. And each Mbit/s of margin contested about 570 entries, since the last ones on full links have 16 to 64 kbit/s. Comparing end legs only with the flows
  of their domain did not help: 2,700 of 3,900 were contested in transit. One round of real holds, whose answer nobody awaits, names the links exactly. The margin remains for detours that fail with the cut.
- **A planned refusal can be checked at the rank of a repair.** It then competes with the entries that wait for a survivor's capacity, and another flow of its rank is refused instead. It is now a retry.
- **A demand may end another in a listener.** A refused pair and its single path are two demands. Ending one while a search on another thread read it crashed the parent's warm-up, and 30 random tests.
- **The flows outside the plan start 12 s after the cut.** They start after 1.3 s. The timeline also counted the first update of a flow that the plan had moved, which was an operator's later request.

## Limits

- A plan has one entry for each flow, so a domain on it can have that flow negotiated. A second entry that avoids each domain would multiply the switch entries.
- The holds of a missing flow are those of its first candidate. If that is rejected, a less urgent entry can take what a later one needs.
- The retry of a refused pair counts the entry's own single path as taken. Such a flow can get one path from the plan and its standby by negotiation, although a pair would have fitted.
- On a boundary link, a narrow flow displaces no wider one of its rank.
- The parent cannot check an interior risk, so false ones still compete with other domains' interior risks.
- Nothing takes capacity back from a committed entry. So a detour that is reported down after Go is a second failure, and its flow finds the capacity taken, as it does without a plan.
  `FailedDetourTest.flowWhoseDetourIsReportedDownLaterPrecedesLowerPriorities` stays pinned.
