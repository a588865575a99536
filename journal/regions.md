# The third tier

## Problem

A region must look like a domain from above and like the parent from below, keep the label stack as it is, keep refusals
true, and contain its own domains. The parent's code was being changed for speed at the same time, so a second copy of it
was out of the question.

## Labels

| Option | For | Against |
| --- | --- | --- |
| The region has its own route for each hop from above, and swaps labels at both ends | Label spaces are independent. | A new field and rule in every domain. Failure notices, probes and counters need translation. An Ingress from above needs its own prepare and probe inside the region, after the top group's. |
| **The route keeps its label; each tier has a range** | Domains are unchanged. Notices, probes and counters need no translation. All tiers prepare at once. | Flows that share a route must share their way out of the source region. |

Only the second was built. Its drawback became the *prefix*: the region answers a first leg with two IDs, the source domain's leg
and the rest, and the rest is part of the route's identity. An Ingress then passes through a region unchanged but for its epoch. A
path that stays inside a region is a route with a prefix and no link.

## One controller

The region's inventory has an *outside domain* at the far end of its ports. With it, a route from above is an ordinary `Route`, and
a flow an ordinary `Flow`, so failure handling, failover, monitoring and drains needed almost no change. It also lets a side of
a request, with all its visits to the region, be one `AbstractPath`, so that `PairSearch`, `Candidate` and the parser of
corrections serve both tiers. The plain `Negotiation` could not: its two paths have the same ends, and it would skip ports that the
top group had chosen.

Passing flows between regions through without a record was considered, to save a log write. A new region leader could then not
say which flows it has while one domain is down, and flows that are handed up need the record anyway.

## What the tests found

The first simulator run with three tiers passed 88 of 100 seeds; the 12 failures were one missing check for an unavailable
child. Of the next 2,100 seeds, 5 found a hold that leaked or vanished: the parent abandons a dry run without a message, and a
delete releases only one direction of a bidirectional flow.

Against exhaustive search, on 10,000 random networks with 16 flows each, three tiers never refused a feasible flow, and
four tiers once, with `search_limit`. Its regions were in fragments, and the candidates visited one domain four times.

Real processes found what the simulator's checks allow:

| Run | Violations | Cause | Change |
| --- | ---: | --- | --- |
| A region is a blackhole, censors, or confirms falsely | 21, 19, 303 flows pending | A lying carrier has few endpoints, but a region has a third of them. Their updates failed and restarted without ever being refused. | `PendingFlows` |
| One carrier drops data | 104 false refusals | It is the last domain of many legs, so its region cannot see the loss. The top group suspected the whole region, which was the only way between the two others. | Loss notices and accusations |
| One carrier's controllers are dead during a cut | 39 broken paths, 172 false refusals | The same, and the region had no counter for its entry. | The first trusted domain's counter stands in. |
| A region forges failures at random | 316 | Each route lived for seconds, so no flow gathered strikes, and some flow was broken at every instant. | `LiarEvacuator` |

Suspecting any child for its rate of failures was rejected: an honest region relays those of a lying domain.

Wrong guesses: a child that failed one young route was made a last resort, which marked every domain of a region after an honest cut or
a failover; it now takes three waves. And two strikes barred a region for a flow, before the region could have learned which domain
to avoid; it now takes four.

### State of the fault tests

The `regions` workload on one saturated 8-core machine, judged by the independent checker, one run each. The faults hit `region-2`, the only way
between the two others, or a carrier in it.

| Run | Build | Result |
| --- | --- | --- |
| `steady`, `fiber-cut`, `region-blackhole`, `region-leader-kill` | a19815f | pass; p99 3.2 s for the cut, 4.7 s with the leader killed |
| The region censors; all its replicas are paused | a19815f | pass |
| The region forges | a19815f | pass, with 937 undetermined; the lab's own judge reports one `path_incomplete`, not investigated |
| All its replicas are isolated; killed | 20 and 60 minutes older | pass |
| The region stalls; churns | before ab407be | fail: 4 to 8, and 2 to 11, flows end pending |
| The region confirms falsely | before ab407be | one false refusal in one run, none in the next |
| A carrier confirms falsely | before ab407be | fail: 2 or 3 new flows stay refused with `domain_unavailable`, although paths exist |

Until ab407be, a flow that had to cross a censoring region stayed pending through four timeouts, and a forger failed each repair again.

## Speed

With the customer's size in two regions, the first cut took 4.8 s at p99, against 1.7 s with two tiers. The regions' workers were
saturated, 70% of their time was in the rows of corrections, and the first 1% of flows was reserved only after 1.3 s.

CPU time of the regions' searches for each flow between regions, on one thread, with every third flow of that workload at three
times its bandwidth. Each is one run on a busy machine, so differences under 20% mean little.

| Change | Load, µs | Cut, µs | Corrections to the top group per flow, in the cut | Mean latency after the load | Refused of 13,010 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Start (every second flow) | 454 | 180 | 0.28 | | |
| Skip an entry that is dominated from inside its domain; hoist the rows | 306 | 143 | 0.29 | 8.27 ms | 548 |
| and stop each row at the request's limit (dropped: more rounds) | 394 | 127 | 0.29 | 8.27 ms | 548 |
| and no round for better ports at all (dropped) | 163 | 87 | 0.13 | 8.42 ms | 600 |
| and no such round for partners (dropped) | | 103 | 0.27 | | |
| **and such a round only above 20%, not 5%** | 145 | 95 | 0.18 | 8.32 ms | 592 |

The last change costs 0.3% of the flows in that overloaded network, because longer pairs use more capacity. At the customer's
size, refusals after the load rose from 1,476 to 2,694 between builds before and after it (1,051 with two tiers). Other changes lie
between those builds, so the cause is likely but not proven. The next experiment is 5% for new flows and 20% only for repairs, in
`Planner.computeToleranceUs`.

Three more changes were not measured alone: a region starts new requests only while fewer than 512 searches wait, so its answers
leave in order; deadlines grow with the backlog, because the top group restarted updates that were merely queued; and regions warm up
their own search. [Scaling](../docs/scaling.md) has the resulting times.

## Installing as many flows as two tiers

The experiment proposed above was a wrong guess: 5% gains a fifth of the gap. It ran in the routing module alone, one flow at a time,
on two workloads of `lab generate`: *A* has 40 domains in 2 regions and 120,000 flows, and *B* 20 domains with 1,200 switches in 3 regions and
24,000 flows. Capacities are sized for shortest paths, so pairs that are 2% longer double the refusals. The figures are flows installed after the cut.

Comparing single flows in an empty network showed three causes. The top group's one further round had no targets, and its result was accepted
even if it was worse than the first. A region accepted the first pair within its targets. And a flow inside a region stayed there, however long the detour.

| Change, on B with the top group routing all flows and a tolerance of 5% | Installed |
| --- | ---: |
| None | 23,308 |
| Targets in the top group's second round too | 23,397 |
| and for transit regions | 23,405 |
| and 2 rounds; 4 rounds | 23,509; 23,562 |
| One round for better ports in each region, alone | 23,487 |
| Branch and bound in the region's pair search, alone; also in the top group's (dropped) | 23,308; 23,196 |
| Two tiers | 23,586 |

| Design | A | B | Requests to domains on A: load, cut |
| --- | ---: | ---: | ---: |
| Two tiers | 117,136 | 23,586 | 580,000, 269,000 |
| Three tiers at v0.2.0 | 114,628 | 22,821 | 602,000, 345,000 |
| with a tolerance of 5% | 115,183 | 22,873 | 672,000, 347,000 |
| and three rounds in the top group, one in a region | 116,125 | | 724,000, 348,000 |
| and escalation from 10% | 116,299 | 23,553 | 726,000, 346,000 |
| and three rounds for a region's own flows | 116,406 | 23,562 | 728,000, 348,000 |
| **and escalation from 5%** | 116,809 | 23,581 | 738,000, 350,000 |
| Instead, the top group routes all flows, and 5% for partners (dropped: regions would repair nothing alone) | 117,583 | 23,615 | 891,000, 381,000 |

Escalation hands up 2% of A's flows in the load, and 3,558 in the cut. A tolerance of 5% for partners gained 200 flows on A for 8% more requests to regions
in the storm, and was dropped. Outside costs from before the cut cost 3 flows on B, so they are sent at most every 2 s. All rows with escalation use such costs.

## Wrong answers after v0.2.0

| Symptom | Cause | Change |
| --- | --- | --- |
| The directions of a bidirectional flow differ for good | The top group asked once to drop a path, and a region rejects an offer while the ingress domain is absent. | It asks again, with a backoff. |
| `no_diverse_path` for a flow that fits | A region excluded a leg without proof, to get past a candidate with a loop, and sent that up as a bound. Discarding the survivor kept the bound, and cleared the flag that it was unproven. | No exclusion leaves a region, and none is made if another correction changes the search. Four tiers now abandon none of 96,000 flows. |
| A flow is pending for as long as a domain flaps its port or session | The top group can charge only the region, which has the flow's endpoint. | `InterruptionTracker` |
| The same, although the domain was a last resort | The top group chose that domain's ports, and the region fell back to it at once. | `admits_last_resorts` |
