# What the fixes of 0.4.0 cost in the fiber cut

`wolders` `fiber-cut` ran three times each at ccec7d89 (0.3.0) and afa86529, alternating, on 32 vCPUs (AMD EPYC) and 125 GiB.
`docs/performance.md` of release 0.4.0 has the later runs of e6d99ec1. At 70c3a093, the reroute p99 was 314, 324 and 414 ms, against 328, 290 and 315 ms.
In all six pairs, the median request before the cut took 0.16 to 0.17 s in 0.3.0, apart from one run on a busy host, and 0.20 to 0.48 s in 0.4.0.

| Measure | 0.3.0, each run | afa86529, each run | Change of the median |
| --- | --- | --- | ---: |
| Reroute p99, ms | 325, 300, 378 | 339, 371, 379 | +14% |
| Outage with a standby, p99, ms | 183, 221, 256 | 249, 288, 280 | +27% |
| Outage with a standby, p50, ms | 60, 62, 69 | 77, 89, 99 | +44% |
| Initial load, s | 19.7, 19.8, 18.5 | 21.6, 20.4, 19.8 | +4% |
| Peak memory, GiB | 61.7, 62.3, 62.1 | 62.9, 63.1, 62.7 | +1% |

The reroute's median is within the range of 0.3.0, so three runs do not prove a cost. The other four medians are above it.
No run was profiled, so no cost is attributed to a fix.

The host was shared. The vCPUs waited for it for 16, 19 and 11 s in all in the runs of 0.3.0, and for 45, 33 and 8 s in the others.
The run that waited least had the slowest reroute p99.

## One failed run

The independent checker found no violation in any run. The lab's judge failed the third run of afa86529 with one `false_refusal_during_run`:
19 s after the cut, `phasor-23900` was refused although a pair of paths fit. Neither checker found a false refusal at the end.

It is not traced. The [backlog of retries](bugs/bug-retry-backlog.md) has the same symptom. The judge of 0.3.0 has no such check, so these runs do not show whether it is new.
