# An independent check of takeovers, preemption and the control room

A model that wrote none of the code made this check, on real processes. It had 4 cores of a machine whose load average was 30 to 340, so the histories
are short, and no time below is a measurement of the product. It found no lost request and no wrong path.

## Findings

| Finding | Outcome |
| --- | --- |
| A gateway accepted a token that the provider had issued to another client: `aud` named both, and `azp` the other. | Fixed in d75d2fcc; it now gets 401. |
| The description `a;=1+1` was exported unescaped, and is a formula in a spreadsheet that splits at `;`. | Fixed in d75d2fcc; it is now escaped. |
| `site recover` prints "'force-recovery' ... exited with 1" if the replacements recover by themselves at that moment. It then succeeds. | Seen in one of two runs. `force-recovery` now exits with 0 on a replica that has recovered. |

## What was checked

| Promise | Build | Record | Result |
| --- | --- | --- | --- |
| Acknowledged changes, current reads, retries, events, audit, and the API against the switches' tables; two tiers | 123ec38e | 111 requests, 9 faults, 3 snapshots | Held. |
| The same, three tiers | 123ec38e | 153 requests, 10 faults, 4 snapshots | Held. The checker rejects one flow that showed `removal_unconfirmed` after a put moved it from a quarantined source, which the manual prescribes. |
| The same, three tiers | a7c27e0f | 107 requests, 10 faults, 4 snapshots | One snapshot had not settled after 67 s: health kept changing between `ok` and `unknown`, as starved sessions ended. The next had settled. |
| Only preemptible flows are displaced; two tiers | a7c27e0f | 312 requests, 10 controller faults, 377 events of preemption; flows gave and withdrew their consent meanwhile | Held, and no snapshot had an overbooked link. Five of ten bystanders lost packets: see below. |
| Exports arrive at least once and in order | eacff5b1 | A webhook and a TLS syslog server that each failed 30% of deliveries; the gateway and the whole parent were killed | Both got all 140 audit records in order, and all 29 alarms. |
| Availability is true across restarts | a7c27e0f, eacff5b1 | Each second of both gateways' reports against polled health | No poll contradicted a report. In the second run, half of the time had no poll. |
| A description moves no path, and stays text | both | 15 hostile texts, through the API, CSV, the terminal and syslog | Held, but for the finding. |
| Wrong OpenID Connect tokens are refused | both | 23 wrong tokens, 3 wrong roles, and a stream whose token expires; a mock provider | Held, but for the finding. |
| The rolling upgrade from 776eeaf1 keeps data and forwarding | a7c27e0f | 27 flows of several kinds, tokens, audit, alarms, an idempotency key; then a restore of the old backup | Nothing differed; 14,900 of 14,900 packets arrived. |
| `site recover` loses no request, and `flow reoptimize --all` moves flows back | eacff5b1 | Two centres; one survivor was paused before the loss; the lost site returned with its old keys | All 128 acknowledged flows were installed; 4,700 of 4,700 packets arrived. |

The history checker also rejects each access port's fragment entry as `entry-without-flow`, in every snapshot, so it printed FAIL for every history. That is a known error of the checker.

## What starvation left undecided

- A first two-tier history ended with a timeout of the harness, after 133 records.
- Before the preemption run's first fault, starved Open vSwitch daemons reported healthy links down, and the bystanders on them were rerouted. No route failed after that.
  The run kept only packet totals, so it does not prove that all their losses were then.
- The lab failed `covert-blackhole` and `fiber-cut-silent` with 1,500 flows: reroutes of 21 s and 65 s at p99, with false refusals, and in the second 37 flows pending at the end.
  **The covert blackhole was not left in its 13 s.** With 100 flows, a covert blackhole was left after 7 s, a silent cut after 9 s, and a blackhole after 18 s; 7 flows ended pending in the run of the first two.
  No run of the previous release stands beside these, so whether less telemetry finds faults as fast is **not shown**.

## Not checked

Any time bound; the full size; the scenarios with regions; lying replicas; preemption with three tiers or after a cut; `flow reoptimize --all` with flows that a storm has left refused;
an upgrade with regions; the console in a browser; a real identity provider. No replica logged a divergence, but these small networks hardly exercise the parent's concurrent searches.
