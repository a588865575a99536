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

## Stale ledgers

Searches beside the parent's steps run thousands at a time, on one copy of the ledger. In a shortage they all choose the same last capacity. Single simulated runs of the carrier cut,
with the [costs of the fiber cut's trace](order-of-rank.md#two-updates), 2.5 s after the cut:

| Searches at a time | Searches | Rounds | Failed admissions | p99, ms |
| --- | ---: | ---: | ---: | ---: |
| Up to 6,144 | 206,000 | 98,300 | 40,000 | 2,072 |
| 512, once 128 demands have recently lost capacity | 169,000 | 87,600 | 20,000 | 1,815 |
| 96 in that case | 155,000 | 84,100 | 11,000 | 1,679 |

The product has 192, so that a block is still worth a thread's wake-up. That value was not measured, and has not run on real processes.
A real run of the first row, on a busy host, failed the checker with one false refusal. Its p99 was 15.8 s, and the parents took 10 cores throughout.
The model charges far too little for these searches. They took 13 to 25 CPU-s, on a shared machine.

One run had 700,000 path searches, of 60 expansions on average. Pair searches cause about three quarters of the expansions, nearly all for flows whose survivor has no partner, and two thirds are in searches that
succeed. So a faster proof of failure would gain little. The domains also end 11,000 to 13,000 holds of standbys, for wide disconnected flows in their later rounds.

## A window of negotiations

A trace of every search in a real carrier cut, on a busy host, showed why it was slower than in 0.4.0. Its p99 was 24 s.

- All 32,000 updates ran at once, so a step took 0.5 to 1 s, and a round as long. The 21,500 standbys took 71,000 candidates.
- Most of the 11,000 flows that do not fit have priority 5 or 6. In each of their rounds they displaced less urgent holds, and then failed elsewhere.
  The domains ended 13,600 holds of standbys. 4,000 updates were cancelled after their grant, and began again without what they had learned.
- Retries took 64% of the 87 CPU-s of one replica's searches, for 391 installed flows. They kept the steps long while thousands of repairs were open.
- The checker found 25 false refusals at the end. Of three that the lab's judge named, each was installed 31 to 34 s after the cut, so the retries were late and not lost.

`NegotiationWindow` now bounds the demands in a round, and the retries of standbys only fill the allocator up to 1,024 demands.

The rows are single simulated runs. The parent is charged 20 µs for each round, 30 for each path, 10 for each search and 12 for each node, which gives the fiber cut without plans its real 4.6 s.
Messages take 50 ms, or 30 in the first row, and the domains take no time. Nothing here changed the fiber cut's p99 by more than 0.02 s, except where stated.

| Build | p99, s | Holds of standbys ended | Disconnected flows that lost capacity to a standby | Kept |
| --- | ---: | ---: | ---: | --- |
| Before | over 12 | 11,300 in 12 s | 50 | |
| A constant window of 2,048, with retries up to 512 | 8.3 | 1,700 | 0 | no: it caps the fiber cut at the window for each round trip |
| The same with 4,096 | 7.7 | 3,400 | 70 | no |
| 4,096 at first, one more for each agreement and one less for each other round; retries up to 1,024 (211de791) | 7.8 | 3,100 | 130 | replaced |
| All disconnected flows count too | 8.1 | | 95 | no: the fiber cut took 0.14 s longer |
| Only those count that have lost capacity | 8.4 | | 0 | yes |
| With that, a retry seeks a new pair before its survivor's partner | 9.5 | | 5 | no: a fifth fewer rounds without holds, but twice as many with them |
| The busiest domain's demands do not count, in a window of 2,048; late demands widen it | 8.1 | 4,000 | 115 | yes |

**The first window broke containment.** A demand left it after a delay of 125 ms, but a stalling domain filled it again and again. A model-made review measured 1.4 s for a bystander behind 43,000 flows.
With the last row it is asked after 17 ms. The price is in the fourth column, since most flows that do not fit end in a few domains. Where they were listed, those flows had priority 5.

After a change of the topology, retries held capacity at once, and displaced each other. A starved real run, in which switches kept falling silent, had not converged after 130 s.
In a shortage of over 1,024 refusals they now hold nothing until they are agreed. After one simulated change, the retries end 1 s sooner.

Real single runs of `carrier-cut`, with the fourth row's window. The last run has the last row's. **The p99 is still twice that of 0.4.0.**

| Host | Checker | p99, s | Late after 2, 5 and 10 s |
| --- | --- | ---: | --- |
| Before, 94 s of waiting for the host | 1 false refusal | 15.8 | 805, 1,984, 1,950 |
| 24 s of waiting | passes | 11.5 | 812, 1,986, 1,381 |
| 323 s of waiting | 1 false refusal | 10.1 | 1,007, 1,979, 1,417 |
| a6f564b8, 4 s of waiting | passes, with 5 undetermined | 9.9 | 992, 1,947, 1,086 |

**What stands in the way.** In the model, the parent is busy for 6.5 s until the last standby has its first answer. The flows that do not fit take 27,000 of the 64,000 rounds, and 70% of the nodes.
Then every refusal has lapsed, and one pass over them takes 4 s: 20,000 rechecks and 6,000 negotiations, for 150 to 400 flows that fit. Those decide p99 once they are over 1%.
A proof that several flows share would shorten both. Today 11,000 refusals have 3,000 scopes, and a fifth of them need no round.

**The slowest flow of a fiber cut waits for no timer.** In one real run with a plan, 16 flows were installed 6.8 to 15 s after the cut. Each had been refused within 0.4 s, and was installed within 0.51 s of another flow's delete.
The checker counts their whole time if they had a witness from 1 to 2 s after the cut, as 318 refused flows had. That capacity belongs to the 240 flows that are negotiated after the activation.
Their negotiation began at 0.9 s, and 90% were reserved at 2.7 s. It would have to end, with its retries, before 2 s.

## Shared proofs, and waking by bandwidth

A model-made review proposed two rules: refusals behind one cut share one proof, and freed bandwidth wakes only as many flows as it can carry. **Neither meets the goal of no late refusal after 5 s.**
The rows are single simulated runs of the carrier cut, with rounds of 200 ms and no CPU time. *Late* flows are refused or pending, and have had paths in the switches' tables for a second; the count is of a sample of 2,000, and tests only both ends of that second.

| Variant | Rounds in 10 s | Retries | Late after 5, 6, 7, 8, 9 and 10 s | Kept |
| --- | ---: | ---: | --- | --- |
| Before | 89,400 | 6,886 | 836, 784, 575, 564, 209, 2 | |
| A premise is also lent to wider flows with the same legs, and to flows without a leg in its domain | 80,000 | 4,419 | 679, 634, 248, 12, 5, 0 | yes |
| A link wakes flows by rank, until their bandwidth fills what it has free; in place of the growing batches | 84,000 | 4,222 | 785, 477, 225, 132, 118, 111 | no |
| Both | 81,600 | 3,520 | 970, 450, 541, 219, 14, 5 | no |

The prototype of the third row read each domain's bottleneck and its free bandwidth directly, without the delay of a report.

- **Waking by bandwidth assumes that a woken flow fits.** About 6% of the retries do; the others meet a second full link. A sliver that few flows can use is then offered to one flow at a time.
- **Most lapses are not freed capacity.** They are the holds of the last repairs, which come and go on a few links near the hubs: one boundary link lapsed 11,541 times. Three of four repeated searches fail again.
- **Each installed retry frees capacity elsewhere,** when it moves a survivor. From such a release to the next flow's commit takes at least six rounds, so with rounds of 200 ms some flow is late until that cascade ends.
- With CPU time, the parent's thread was busy with first negotiations for 4 to 8 s, so no rule for retries can give 0 after 5 s. That needs a faster storm.

**Real runs with the second row still miss the goal.** Three of `carrier-cut` on 32 idle cores (86bb4613) had a p99 of 11.6, 9.6 and 10.3 s, and 1,982, 1,953 and 1,979 late flows after 5 s.
The lab's judge found about 10,000 false refusals during each, and one run failed the independent checker with 3 at its end.

Not built: one proof for all flows to a destination, whatever their source. Half of the refusals end at one hub, so it would spare most repeated searches. It needs a search that proves the lack of a pair from the destination's side alone.

## Searching from the destination

A simulated carrier cut ran 940,000 path searches with 60 million expansions. The repeated searches of refusals took a third of the time, the retries a fifth, and the first negotiations the rest.
Searches that succeed had 63% of the expansions, and the search from the destination ended first in 19 of 20 long ones. A throwaway patch repeated every 24th pair search with each variant.
The cells are means of 1,100 to 3,200 searches, as expansions and µs. The first three rows are from a second run, which alternated their order.

| Variant | A pair search that fails | One that succeeds | Kept |
| --- | --- | --- | --- |
| Before: 48 expansions from the destination for 16 from the source | 527; 229 | 300; 151 | |
| 160 for 16, and first | 401; 152 | 233; 100 | yes |
| Also no partial expansion from the destination | 324; 137 | 184; 96 | yes |
| The second row without any search from the source | 401; 146 | 232; 91 | no: an obstacle near the source would be slow |
| The second row with estimates weighted by 1.25, or by 3 | 330; 145, and 422; 179 | 152; 91, and 146; 83 | no: the paths are not the shortest |
| The second row without the partner that shares least | 471; 179 | 217; 93 | no |
| The second row without any search for a partner | 400; 155 | 284; 140 | no: ten times as many reach the limit |

[Real runs](slow-machines.md#a-lost-carrier) went from 8.2 to 6.6 s at p99. **That does not end the false refusals.** With no CPU time at all and rounds of 100 ms, the simulated retries still last until 5 s after the cut:
about 5,000 negotiate, at most 1,024 at a time, and 256 of them fit.

**One proof for each destination was analysed, and not built.** The 5,400 flows to the largest hub already share a cheap one, and take under 5% of the repeated searches' time. The costly proofs are trees of 12 to 19 nodes, and about 40% of the
failed searches fail for the flow's own latency bound. Each also depends on the links of the flow's survivor.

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
3. A survivor that crosses an excluded or unavailable domain is kept in the recheck, but the refusal watches only what the search for a new pair has met.
4. A retry after freed capacity still holds nothing until it is agreed, and failed updates still pause a flow.
