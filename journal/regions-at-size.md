# Regions at size

**The goal:** every scenario of `regions` and `regions-large` passes the independent checker, with a reroute p99 of 2 s while the top group runs.
It is not met. Only the plain cut of `regions` is within 2 s.

## Real processes

One run each, on 32 vCPUs. "Wait" is the vCPU-seconds that the host gave to other tenants; above about 100, times mean little.
The p99 includes the flows with an endpoint in a liar, which wait for its release, so it overstates the scenarios with a lying region.

| Scenario | a5808836: checker; p99, s (wait) | d8cac4d6 (wait) |
| --- | --- | --- |
| `regions`: `fiber-cut` | passes; 1.5 (34) | |
| `fiber-cut-blackhole` | passes; 3.2 (37) | passes; 4.2 (267) |
| `region-leader-kill` | passes; 2.9 (2) | passes; 5.4 (278) |
| `fiber-cut-parent-down` | passes; 9.1, with the top group down for the first 5 | |
| `region-censor` | passes; 9.7 (1). One flow that fitted was late at 2 s. | |
| `region-forge` | passes; 8.6 (4). 11 were. | |
| `region-blackhole` | **fails:** 10 `flow_pending` | |
| `regions-large`: `cut-compromised` | passes; 13.2 (64) | **fails:** 218 false refusals and 36 pending flows at the end; 19.5 (1,604) |
| `region-censor` | **fails:** 8 false refusals; 21.4 (13) | **fails:** 1,114; 17.2 (258) |
| Memory of 18 region replicas | 41 GiB | 7.5 GiB |

`steady`, and `parent-down` and `region-forge` of `regions-large`, were not run. d8cac4d6 has the first four changes below, the second in its wider version, and the other runs of the table have none.

With every change, on a6f564b8 and a quiet host (4 s of waiting), both large scenarios pass the checker: `cut-compromised` in 7.7 s, with 604 late refusals after 10 s, and `region-censor` in 14.1 s. That is one run each.
The lab's judge fails both for their times and late refusals. In `region-censor` it also found one `state_contradicts_request`. The run's evidence was not kept, so the flow is unknown. [One cause](bugs/bug-deleted-flow-refused.md) that fits is fixed.

- **`region-blackhole`.** The 10 flows were not listed. Their number matches the deletes whose source is the quarantined region, which [confirms no removal](bugs/bug-early-deleted.md), so they stay `pending`
  until its release. The checker requires every delete to end, and `TrueStatus` forbids `deleted` on a proven liar's word. The product keeps the invariant.
- **The large `region-censor`** ends 10 s after the release, while standbys are still being retried: about 6,400 in all, by extrapolation from the simulator. Between the two builds, such retries were [limited to 1,024 at a time](shortages.md), and one negotiation over three tiers
  took 2 to 3 s there. That is the likely cause of the worse result, but no run has separated it from the host's load. 64270fb9 lifts that limit for these retries, and has had no real run.
- On a machine that other work overloaded, `cut-compromised` had not settled after 100 s. Regions kept making honest domains last resorts, probably since they give a domain only half a deadline.

## What changed

The simulator played the same scenarios, those of `regions-large` with every fourth flow and a quarter of each capacity. Its message delays were up to 6 ms.

| Fault | Found by | Change | Its own gain |
| --- | --- | --- | --- |
| Each replica of a region pre-touched 2 GiB. | The first real run | No pre-touching | 33 GiB |
| While a region had any last resort, **every** flow with an endpoint in it showed `refused` after 1 s of `pending`. In a storm, that is most flows. | The reasons of an overloaded run's false refusals | Only a flow that has failed an attempt, and is paused or admits a distrusted domain | The test passes. A first, wider version still refused 106 of 2,488 simulated flows just before their installation. |
| Each failed search of a region scanned all its holds, once for each full link. | A profile: 25% of the region's thread | An index by link | Not measured again |
| A flow's second attempt admitted a suspect of its first loss, and waited another whole deadline for its probe. | A trace of the pinned test | Half a deadline | 2,265 to 1,725 ms |
| A region's own recovery never ended, and the top group's waited for it, so stale hops kept their capacity. | Seed 99006906 at 0263a6fc | A review when a frozen path is released | The seed passes on its own commit with this change. |
| The latency of a path outside a region omitted both boundary links. | A test for something else | They count. | `regions`: 101 escalations instead of 380, and 11% fewer rounds of the top group. 36 flows are refused instead of 34. |
| A region advertised only 8 changes at once, so its last costs after a cut came 100 ms late. | Traces of flows with up to five rounds on stale costs | 24 changes | 2,957 rounds for the installed flows instead of 4,367; p50 300 ms instead of 400 |

**A wrong guess:** the pinned test's comment blamed penalties that an escalation loses. Passing them up changed none of nine cases' times, and was dropped.

**No second negotiator remains.** The top group's requests are demands of the region's own `Allocator`, and travel in the same bulk rounds. `RegionNegotiation` is a second *search*,
because the two sides of a request have different terminals.

## The order of rank

**[Fixed since.](bugs/bug-region-flow-loses-detour.md)** The top group heard of a region's own flow only when the region handed it up. Until then it granted that flow's detour to lower priorities.
`RegionGrantOrderTest` shows it with one domain that answers after 100 ms. It is a likely cause of the [flows of priority 7](substation-check.md#findings) that stayed disconnected on an overloaded machine.
Inside the region, an answer waits only an eighth of a deadline for such a flow.

| Option, neither built | Against |
| --- | --- |
| The region reports the flow's broken path at once, and the top group parks a demand. | The region reports nothing more until both paths are repaired. Its standby would wait for the top group's sum of urgent demand, which includes that flow itself. |
| The region reports its unresolved bandwidth by rank. | A liar could claim any amount, and delay every flow by a deadline. It needs a bound. |

## What stands in the way

1. **Refusals in a shortage.** Beside the liar, a seventh of the affected flows end refused, and they are the p99. With no CPU time at all, the simulator needs 2.4 s for them, and 1.8 s for the others.
   A failed search takes 7 rounds on average, and each is a round of the top group around a round of a region. A region reports no cuts, so a correction rules out only the ports that were asked for.
   Those searches had 95% of the top group's search nodes. Cuts from regions are the next step.
2. **Two waves.** The first reroute uses the blackhole, which is excluded 1.2 s after the cut in the simulator, and 4 s on the overloaded machine. Its flows then move again.
3. **A diverse flow without a path needs two updates in sequence,** and lower ranks wait for the second. With no CPU time, the cut of `regions` takes 800 ms with three tiers and 400 with two.
