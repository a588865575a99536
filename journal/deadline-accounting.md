# Charging a liar all the time that it costs

## Problem

On `small`, affected flows with no endpoint in a carrier with `port_flap` had a reroute p99 of 4.9 s with plans, and 2.6 s without.
`false-ack` took 10 s with plans. Traces of single flows, from the same workload in the simulator, showed these causes. The times are those of
each cause's test, before its fix; each now takes under 1,300 ms.

| Cause | Before | Fix |
| --- | --- | --- |
| A dormant hop passed every probe, also for an ordinary update that took a plan's route | never repaired | It matches a source address that only plans' probes have |
| The time on a planned route was not charged | 1,780 ms | A route knows how long its probes have been awaited |
| A planned flow that needs the liar stayed `installed` | over 60 s | The route is shut if its last counter stays 0; otherwise its flows are refused and keep it |
| A route that failed at its commit cost a backoff, and no penalty | 3,940 ms | The update's duration is charged, with no backoff |
| Each end of a link had a whole deadline | 1,645 ms | 750 ms for the first attempt, and 250 ms for the second |
| The allowance for congestion counted in the activation, and again in each attempt | 1,360 ms | It counts once |
| Each flow found the liar by itself | | `Implications`: a domain that leads in flaps and lost probes is a last resort for all |

## Wrong guesses

- **Charging all lost time made honest domains overdue.** In `fiber-cut-rolling`, flows were refused as `domain_unavailable` for 2.4 s. A refusal now
  needs a timeout, or a domain that leads.
- **Charging a cancelled update to the failed route's domains** blamed an honest one for a stall, and the flow waited twice: 3.2 s in the lab.
- **Overdue probes alone do not identify the liar.** On a saturated machine the flap comes before any probe is late, so flaps count too.
- **A route check to prove the loss on an activated route** ended 500 ms after the probes' timeout. The dead paths held capacity meanwhile.
- **Polling the refused flows every 150 ms** was replaced by waiting for their capacity. Its own effect was not measured.
- **"Refused, and installed 10 s later" was no lost retry.** The judge accepts a refusal only if nothing fits 2 s after the cut. If the flows that will take
  the last capacity are still in preparation then, their competitors' refusals do not count, and those are timed until an operator's delete lets them in. So the
  p99 jumps from about 2 s to 12 s.

## Plans

| Weakness | Change |
| --- | --- |
| The liar's failure occupied the one activation | A plan with another cause follows it. It counts nothing that the first freed as free. |
| It used up the shared allowance | A failure that it cannot have caused is admitted beyond that. Its own share fell from a fifth to a twentieth. |
| Its silence delayed each plan by 1 s: 9 of 25 plans after 10 s | Plans open before the earlier ones have started. |
| It displaces the smallest plans | None. Fixed shares for each domain would leave no room for a large, true interior risk. |

Concurrent activations were not built: domains and the Spin model assume one at a time.

The first adaptive pace followed the lag of acknowledgements, and reached only 3,400 entries a second, because dormant hops wait 120 ms for their batch.
Following the duration of the plans' own rounds, the simulator built all 335,000 entries of `wolders` 13 s after the load. In the lab that rate made requests take
over 1 s, so the highest rate is now a third of it.

## In the lab

Reroute p99 in seconds of the affected flows with no endpoint in the liar, on `small`, on virtual machines of 8 cores. These are all runs of the last three builds, which
differ by two fixes here and by other work; the last is about e11ec2d2. No run had a violation.

| Scenario | With plans | Without |
| --- | --- | --- |
| `port-flap` | 1.57, 1.58, 1.61, 1.85, 1.88, 2.01, 12.3, 12.4, 12.5 | 1.49, 1.90, 1.93, 2.02, 2.02, 12.5, 12.9 |
| `false-ack` | 1.65, 1.70, 1.71, 2.07 | 1.42 |
| `stall` | 1.88, 1.94 | 1.66 |
| `parent-input-flood` | 0.40, 1.17 | 0.95 |
| `plausible-costs` | 0.24, 0.36 | 0.85 |
| `fiber-cut-rolling`, worst cut | 10.4 | 3.6 |

In the one 12 s run that was examined, about 100 flows were installed between 2,050 and 2,075 ms. One build earlier, `fiber-cut-rolling` took 2.7 and 2.8 s with plans,
and 2.8 s without.
