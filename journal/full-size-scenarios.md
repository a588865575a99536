# Every scenario with 0.4.0

"Checker" is the independent one, which does not judge the 2 s bound, nor refusals during the run. "Wait" is the vCPU-seconds that the host's other tenants took.

## `wolders`, on 32 vCPUs

One run each, on builds from 70c3a093 to 0f274ed0, unless the row has several. Those are at e6d99ec1.

| Scenario | Checker | Reroute p99, s | Refused for 2 s although they fit | Wait |
| --- | --- | ---: | ---: | ---: |
| `fiber-cut` | 3 of 3 pass | 0.44, 0.28, 0.37 | 4, 0, 1 | 184, 1, 10 |
| `blackhole` | **0 of 3**: no result in 300 s; 4 and 62 false refusals | 7.2, 8.5 | 7,155; 7,948 | 73, 71, 55 |
| `covert-blackhole` | 3 of 3 pass | 6.2, 6.6, 6.4 | 6,486; 7,245; 7,082 | 4, 30, 12 |
| `conduit-cut` | pass | 0.12 | 0 | 284 |
| `duct-cut` | pass | 1.2 | 0 | 1 |
| `link-cut` | pass | 0.19 | 0 | 95 |
| `fiber-cut-blackhole` | pass | 0.33 | 5,830 | 23 |
| `fiber-cut-censor` | pass | 0.76 | 3 | 3 |
| `fiber-cut-churn` | pass | 4.2 | 2,342 | 2 |
| `fiber-cut-covert-blackhole` | pass | 0.35 | 7,470 | 3 |
| `fiber-cut-domain-pause` | pass | 7.2 | 917 | 18 |
| `fiber-cut-double` | pass | 4.6, and 5.2 for the second cut | 1,109 | 4 |
| `fiber-cut-forge` | pass | 0.71 | 103 | 52 |
| `fiber-cut-input-flood` | pass | 0.49 | 31 | 19 |
| `fiber-cut-late` | pass | 1.1 | 0 | 439 |
| `fiber-cut-leader-kill` | pass | 4.1 | 26 | 8 |
| `fiber-cut-own-flow-stall` | pass | 3.1 | 863 | 389 |
| `fiber-cut-parent-down` | pass | 29 from the cut, so about 26 from the parent's restart | 61 | 13 |
| `fiber-cut-partial` | pass | 1.9 | 0 | 7 |
| `fiber-cut-partition` | pass | 0.33 | 0 | 1 |
| `fiber-cut-repair` | pass | 0.31 | 0 | 25 |
| `fiber-cut-rolling` | **2 `packet_crossed_failed_link`** | 3.8 for the first cut | 21 | 20 |
| `fiber-cut-silent` | pass | 0.54 | 8 | 59 |
| `parent-outage` | pass | | 8 | 228 |
| `phantom-ports` | pass | | 0 | 25 |
| `steady` | pass | | 0 | 81 |

The times of the two blackholes end when a transit flow has moved or is refused. None of the failures is traced, apart from the [false refusals](bugs/bug-retry-backlog.md).
The `blackhole` run without a result kept 25 cores busy until its timeout, and left no output. A fourth run (wait 1) passed the checker.

Three further runs were on busy hosts:

- `blackhole` (wait 852) ended with 39 false refusals, 4 links overbooked by up to 24 kbit/s, and 2 deleted flows that the tables still forwarded.
- `covert-blackhole` (wait 121) ended with 5 false refusals.
- `fiber-cut` (wait 747) passed the checker, but negotiated 12,480 flows, and took 10.9 s at p99.

## Smaller workloads, on a shared machine

| Workload | Build | Cores | Checker |
| --- | --- | ---: | --- |
| `small`, `full-link` | 0f274ed0 | 5 | 41 of 41 pass |
| `traps` | 0f274ed0 | 5; 12 | On 5 it ended unsettled, with 167 false refusals and 146 missing paths. On 12 it passed. |
| `regions` | e6d99ec1 | 11 | 8 of 8 pass |
| `regions-large` | e6d99ec1 | 11 | `cut-compromised` and `parent-down` did not settle, and the second removed 12 healthy paths. The other two did not run. |

## With regions, on 32 quiet vCPUs

One run each, at e6d99ec1. The times include the flows with an endpoint in a liar.

| Scenario | Checker | Reroute p99, s | Refused for 2 s although they fit |
| --- | --- | ---: | ---: |
| `regions-large` `cut-compromised` | **1,034 false refusals** | 21; 25 by the lab's judge | 2,631 |
| `regions-large` `parent-down` | pass | 28 | 193 |
| `regions-large` `region-censor` | pass | 17 | 6,334 |
| `regions-large` `region-forge` | pass | 14 | 5,271 |
| `traps` `kill-sub-c-all-old` | pass | 8.3 | 1 |
