# The order of rank

**Problem.** With [one allocator](allocator.md), 326 standbys of the simulated fiber cut had lost their capacity to a lower priority, and the model of revocation
failed once a link had room for two flows. A fifth of the flows waited most of a deadline for their grant.

Figures are single runs of `wolders` in the simulator, without plans, with message delays up to 25 ms and no CPU time. A throwaway audit of the switches' tables counts the inversions
2 s after the cut. It seeks only a partner for the surviving path, and also counts capacity that moved paths have freed. The first three rows have the scenario's requests, the others none.

## Causes

| Who had taken the capacity | Why |
| --- | --- |
| The new standby of a disconnected flow, in over half of the cases | It had the rank of the first path. The fiber cut disconnects 4,700 diverse flows. |
| A local flow, in about 45% | The same, and a refused local flow took freed capacity at once, while the parent's flows needed a report, a scan and a round. |
| Any hold on freed capacity | Conditions and dry runs counted less urgent holds as taken, so the urgent flow never heard of the room. |
| A hold that the claimant had named | The release and the second request were a round apart. Some flows named victims 8 times and were then refused. |

## Each change

| Change | Inversions | Time of the grants, p50 / p80 / p99 ms | Revocations |
| --- | ---: | --- | ---: |
| Before | 326 | 207 / 601 / 1,225 | 2,326 |
| Pairs at the standby's rank, early revocation on boundary links, fresh free bandwidths | 132 | 778 / 973 / 1,318 | 8,380 |
| Free bandwidths and conditions that count less urgent holds as free | 95 | 587 / 965 / 1,390 | 9,040 |
| The child ends the holds itself | 94 | 408 / 556 / 1,292 | 8,593 |
| Dry runs by rank; the parent retries refused local flows; local flows displace the parent's holds | 52 | 388 / 518 / 1,338 | 6,054 |
| One path after two losses | 52 | 352 / 549 / 1,592 | 7,064 |
| The standby after one path counts as unresolved, with the new refusals | 17 | 372 / 960 / 1,600 | 7,211 |

None of the last 17 is disconnected. **The wait did not get shorter.** In the last row, 99% of the commits take 1.82 s, against 1.62 s before.

After a lost carrier, the last row's code grants 99% of the disconnected flows of priorities 1 to 6 within 0.9 s, and none is an inversion. **The order of its standbys fails:** 3 s after the cut, 6,156 refused ones would fit without
lower priorities, and 107,971 flows are installed, against 110,502 before. The retries are still running then, and 3,538 more fit. The likely cause is item 2 below. Without the limit of two losses, 59 flows that fitted had no path at 2 s, and 6 more had lost it to lower priorities, also at priority 6.

**Real processes got slower.** In single runs of the fiber cut with the fifth row's code, among other changes, the median from a search's start to its grant rose from 0.65 to 1.3 s, and that of the
reroute from 2.3 to 3.2 s; p99 was 3.8 and 4.6 s, against 3.5 and 3.9 s. A round takes about 0.4 s there, so the likely cause is that most flows wait their whole deadline. The checker found no inversion
in another such run, but nothing had been committed 2 s after its cut. The last two rows have not run on real processes.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The rank of a disconnected flow's pair | At first the standby's, with one path as the fallback. Now [always two updates](#two-updates). | A rank for each side of a hold: the parent's search would need two ledgers. Priority alone: it breaks the design's order. |
| Who ends a displaced hold? | The child. The race with the grant is closed by reporting the loss before the acknowledgement. | Overbooking with named victims: each claimant must name the victims of all earlier ones. |
| Stale free bandwidths | The child reports the values that more urgent holds have lowered. | A clearance by the child costs every flow a round. |
| A child that keeps ending holds | Each loss costs it the repeated round, and at least a sixteenth of a deadline. | The time since the first loss: it includes the parent's queues, and blamed honest domains for thousands of flows of a lost carrier. |
| Refused local flows | The parent retries them, and the domain only without a session. | A second watch of full links in the domain |

## Two updates

A trace of every flow showed what the grants waited for. A pair that was held at its standby's rank lost its holds, took one path, and then sought its standby, long after
its rank's turn. That displaced lower ranks again, and all of it counted as unresolved. Now a disconnected flow always takes one path first, and a demand has one rank.

Single simulated runs of the fiber cut without plans, with a model of the switches. The parent's clock is charged 6 µs for each round, 7 for each path, 4 for each search and 0.5 for each node,
or about 1.05 s in all. The domains take no time. An audit with a heuristic pair search counts the inversions after 2 s. Other code changed between the rows, most of all the size of a step.

| Build | Rounds | p99, ms | Inversions (disconnected) |
| --- | ---: | ---: | ---: |
| Pairs at the standby's rank | 63,000 | about 1,900 | not counted |
| The same, and no grant waits | 49,300 | about 1,400, apart from the refusals | 302 (10), after 3 s |
| The same, and the margin divided by 16 | 51,500 | 1,668 | 112 (1) |
| Two updates, with the whole margin | 51,900 | 1,447 | 43 (0) |
| Also searches beside the steps, and scans of the refusals every 25 ms, whose retries counted as unresolved | 53,100 | 1,637 | 63 (0) |
| Retries count no more, and wait behind a long queue; 2,048 starts in a step (kept) | 54,100 | 1,447 | 69 (0) |

No flow that fitted was refused after 2 s in the last row. **Its inversions miss the goal of 40.** It installs 117,868 flows, 99.8% of the flat solver's.

**On real processes no gain at p99 is shown.** In one run with a p99 of 4.1 s, each phase took 0.4 to 0.6 s. Disconnected flows of priority 6 had their first path after 1.3 s
in the median. But the standbys of disconnected flows were the last of all, up to 0.3 s after the others. Contention has expired by then, so the order of such a slow cut is that of the queue alone.

**The slowest flow, at 14 s, waits for a delete.** In that run, 22 of about 1,850 refused flows were installed between 5 and 15 s after the cut, while the scenario's requests freed capacity.
The checker stops a refused flow's timer only if it is refused, and has no witness, 2 s after the cut. These were not yet refused then. So that figure falls only with a storm that ends within 2 s.

A smaller margin was rejected: it breaks the order on the few links that the retries of urgent flows converge on, and still left most of the wait.

## Wrong guesses

- **Fresh values would shorten the wait.** They tripled the median. Shortest paths fill one link after another, so most flows cross some link that ends up full. Only the last holds of a link need to wait.
- **A pair can be sought until it is refused.** In a shortage, a pair that is held as a standby is displaced in every round, while its flow has no path.
- **A flow need not wait beyond its own first deadline.** That gained 10 ms at p99, since the allowance for congestion extends both, and raised the inversions from 52 to 83.
- **A displaced local standby can queue its flow again.** Two flows then displaced each other until the deadline.

## Combined lies

A model-made review combined the messages in `CombinedLieTest`. The figures are simulated reroutes of one flow, which should take at most a deadline and 0.3 s for each liar.

| The lie | ms | State |
| --- | ---: | --- |
| A rejection after 680 ms, with no free bandwidth. The value outlived its domain, and delayed the grant of a path that avoids it. | 1,475 | Fixed: 720 |
| Legs after 680 ms, with no free bandwidth. The wait for the grant is limited by itself, not by what is left of the deadline. | 1,475 | Fixed: see below |
| No free bandwidth, the hold's end after 700 ms, and then no answer. The wait is charged only at a grant. | 1,750 | Fixed: see below |
| In a region, three ended holds of 240 ms, and then no answer, or no hops. Without the ended holds it takes 555 and 1,130 ms, and without the region 1,045 and 1,090. | 1,680, 2,050 | Fixed: see below |
| Two liars that end each hold after 5 ms. The flow paused between its attempts. | 3,285 | Fixed: see below |

A domain's time was kept in several accounts: the update's penalties, the demand's lost times, the wait for the grant, and each of these again in a region. `Demand.chargeDomain` replaces them.
An interrupted update passes its account to the flow's history, and a flow does not pause if its next attempt avoids a further domain. All cases now meet their bounds.

A region limits the account only of a request that has lost capacity. A limit for all would refuse, again and again, a flow that needs several rounds with a slow honest domain. That variant was not built.

## Open

1. **The tail.** Links that fill are few, but over 1% of the flows are among their last holders. They wait while any more urgent flow is unresolved, and retries of provisional refusals keep a few Mbit/s
   unresolved until 1.6 s. Most waits are for transit legs, which are compared with the demand of the whole network. A comparison by cut would be exact where a domain has detours.
2. **Freed capacity.** A refused flow counts as unresolved only once it has been relieved. A less urgent flow can be granted in between, as in the sampled inversions of the fiber cut.
   After a lost carrier, 12,000 flows are refused, half of them within 0.3 s, beside holds that are released later. Their retries take seconds, and lower priorities wait one.
3. **A region** relays its children's lower free bandwidths, but does not report those of its own boundary links again.
4. **A claimant displaces holds although another domain rejects it** in the same round.
