# Large shortages

**Problem.** Without one carrier, `wolders` has about 9,000 flows that lack capacity. With [the first allocator](allocator.md), that cut failed the checker, and its
p99 was 13.7 s. In a real run the parent spent 27% of its thread on testing the refusals, and three token buckets let it retry 1,000 a second.

One sliver of capacity near a hub is a witness for thousands of refused flows. The count of late refusals is therefore 0 only if every sliver is taken within a second.

*Simulated* figures are single runs of the carrier cut without plans, with message delays up to 25 ms. From the second row of the table on, the simulator charged the parent 15 µs
of virtual time for each search. Without that, all 33,000 flows start within 100 ms, and five times as many holds are revoked. CPU times are from a shared machine, and vary by a factor of two.

## What the trace showed

- The 33,000 flows took 184,000 searches and 123,000 rounds in 5 s. Each of the 9,000 learned the same few full links in three to five rounds of its own.
- Nearly every first refusal met holds that were released later, so all needed a second search. The budgets spread that over 9 s.
- A refusal kept every correction of its negotiation, and every full link of any search, including the searches that only choose a branch.
- A lapsed premise was dropped whole, so 4 of 5 repeated searches found a candidate, and started a negotiation that failed.
- The parent frees a broken path in the step that fails its route. When the domains free theirs was not measured.

## Each change

| Change | Effect, simulated | Kept |
| --- | --- | --- |
| A pool of premises for flows of equal scope, with an allowance for each domain that grows with cheap outcomes | The retries end after 4 s, where the budgets allowed 1,000 a second. But they took 23,000 negotiations, and all searches 60 CPU-s instead of 14. | the pool |
| First negotiations borrow too | 81,000 rounds in 6 s instead of 104,000 | yes |
| Batches for each link or condition, scans two lags apart, and a repeated search that starts without latencies, in place of a second search at each refusal | 3,600 negotiations in 7 s instead of 11,000 in 6 s | yes |
| A proof without the searches that choose branches, and a test whether one risk or correction alone leaves no path | 16,700 of 31,000 failed pair searches need no tree. Failed repetitions: 3.3 CPU-s instead of 7.7. But 6,000 negotiations, since a smaller proof knows less. | yes |
| A cut as one array, and conditions as flags in a map | Real: the scan takes 6% of the parent's thread instead of 27%. | yes |
| A pair that lacks capacity is corrected without its SRLGs | Not measured alone. Before it, 40 flows asked one carrier up to 40 times, each time with other SRLGs. | yes |
| Dominated entries of a domain are skipped under corrections too | In `LockstepBenchmark`, 113 million relaxations instead of 121 million, and the same time | no |
| No search for the partner that shares least | The same expansions, and 10% more nodes | no |

A full switch's correction had the condition of its rows, which was false at once without the switch's exclusion. The old budgets had hidden that loop. Such corrections now have
a condition that only says when to ask again, which also replaced the children's tables of blocked links and their notice by bandwidth class.

## Real processes

Single runs on 32 idle cores. Late counts are of a sample of 2,000 flows. **The goal of none after 5 s is missed.**

| Build | Carrier cut | Late after 2, 5 and 10 s | Installed |
| --- | --- | --- | ---: |
| 0.4.0 | Passes; p99 4.8 s | thousands | |
| The first allocator | Fails; p99 13.7 s | 286, 1,976, 1,241 | |
| The first five changes | Passes; p50 5.2 s, p99 11.5 s | 559, 1,982, 1,765 | 111,287 |
| With pairs at the standby's rank and [the other changes of the order](order-of-rank.md), before the limit on expired refusals | Fails with 16 false refusals; p50 8.6 s, p99 18.4 s | | 108,820 |

With the first five changes, the fiber cut without plans had a p99 of 3.5 s, and 1,085, 0 and 0 late flows. Of the 1,085, 1,070 were still pending.
Simulated, it installs 118,077 flows, 99.9% of the flat solver's.

## One path first

The order gives every disconnected flow one path before any standby. After the lost carrier that costs installed flows, and leaves more refusals to retry. Simulated, 5 s after the cut:

| A disconnected flow's pair | Installed | Flows without a path that fit nowhere | Late refusals |
| --- | ---: | ---: | ---: |
| has the standby's rank, and the flow takes one path after two losses (kept) | 108,071 | 165 | 2,066 |
| has the flow's own rank | 110,418 | 324 | 421 |
| gets that rank after one loss | 110,340 | 305 | 8 |
| gets it once 512 flows have taken one path (after 4 s) | 109,833 | | |

The other three let a standby take the capacity of a more urgent one, and the last did so for 1,081 pairs of the fiber cut too. None ran on real processes, and neither did the limit on expired refusals.

## Wrong guesses

- **The ledgers leak.** An earlier check placed 2,500 flows that a fresh negotiation could not. It had counted each modified flow with its new bandwidth, although a refused
  modification keeps the old one. With that corrected, 5 tight links differed from the tables, during updates.
- **Shared corrections would leave few negotiations.** A correction depends on the flow's own reservations in that domain, and the 9,000 flows have 4,200 such scopes.
- **Failing searches are most of the cost.** In `LockstepBenchmark` they are 29% of the expansions. Searches within the cuts take 22%, failed or not.
- **A limit on retries can leave out expired refusals.** When honest hubs were blamed for displaced holds, thousands of refusals became temporary and were repeated four times a second.
  With a runaway warm-up in the same build, the real p99 was 24 s.

## Open

1. **The path search is the limit:** 43% of the parent's thread in the real carrier cut, beside its helpers. A search in a full network expands hundreds of links, because its estimates
   ignore capacity. The model-made prototype's views and trees for each bandwidth class were not built.
2. A pair exists only if the survivor has an augmenting path. One search in the residual graph would prove most refusals, if a domain reported rows with the survivor's legs reversed.
3. A retry after freed capacity still holds nothing until it is agreed, and failed updates still pause a flow.
4. A flow that has a witness 2 s after the cut, loses it, and gets capacity from a later delete counts with the time of that delete. That is probably the slowest flow of the fiber cut, at 14 s. It was not traced.
