# Reroute speed: JVM options and pacing

## Problem

The fiber cut of the reference workload took 2.3 to 2.4 s at the 99th percentile, even on an otherwise idle machine with 32 vCPUs. Between
17 and 28 of them were busy throughout, and no process dominated. CPU-seconds in a window of about 3 s around the storm: switches 11,
the domains' replication 10 to 11, their controllers 8, their I/O 8, their compilers 4.6, and the parent 10 to 12.

## Method

The scenario was shortened to 9 s, and a script read each thread's CPU time before and after the storm. Every run passed the lab's judge.
Each figure is one run. Identical settings differed by up to 750 ms, and most trials combine changes, so the CPU time of a class of threads
says more about one change than the percentile does. No change's own gain in the percentile is established.

| Series | Settings | Reroute p99, ms |
| --- | --- | --- |
| 1 | unchanged | 2,358; 2,413 |
| 1 | A: compile thresholds times 0.1, gateways on C1, flow histories postponed until at most 100 updates remain | 2,294 |
| 1 | A, parent on C2 with default thresholds | 2,182 |
| 1 | A, parent with the parallel collector and a pre-touched young generation of 2.5 GB | 2,050 |
| 1 | A, domain batches 35 ms apart and parent steps 16 ms apart | 2,042 |
| 1 | the last three together | 2,399 |
| 1 | the same, but domains with thresholds times 0.02, a young generation of 48 MB, and batches 60 ms apart | 1,752 |
| 2 | unchanged | 2,299 |
| 2 | B: the last row of series 1, but the parent on C1, domain heaps pre-touched, and batches 15 ms plus 0.5 ms a change apart, up to 60 ms | 1,782 |
| 2 | C: B, switch host without uncommon traps | 1,847; 1,615 |
| 2 | C, batches always 60 ms apart | 1,779 |
| 2 | D: C, parent on C2 without uncommon traps | 1,780; 1,528 |
| 2 | D, 1 ms a change, up to 100 ms | 1,384 |
| 3 | the last row, but gateways and switch host unchanged | 2,115; 1,568; 1,359 |
| 3 | the same with G1 for the parent (kept) | 1,644; 1,915; 1,699 |

## Kept

- **Low compile thresholds in domains.** Compilation in the storm fell from 4.6 to about 2.4 CPU-seconds. The likely cause is that
  replication code runs once per batch, too rarely for the initial load to compile it.
- **A batch interval that grows with the last batch.** With the thresholds, replication fell from 10 or 11 to between 5.3 and 7.3 CPU-seconds.
  A fixed 60 ms saved as much, but raised the median from request to installed from about 43 to 70 ms.
- **C2 without uncommon traps for the parent.** Plain C2 spent 4.7 to 5.9 CPU-seconds compiling in the storm, presumably because the initial
  load never takes the failure branches. With the trap limits at 0 it spends 1.0 to 1.8, and the searches take 2.5 to 3.5 against 3.3 to 4.2 with C1.
- **A young generation of 48 MB for domains,** down from 160. There are about four times as many collections in the storm, mostly shorter,
  although single ones still reach 215 ms.
- **Pre-touched heaps, and 4 GiB for the parent.** A kernel profile had shown 5.2 CPU-seconds of first-touch page faults. The gain was not
  isolated. The cost is 51 GiB for the run instead of 42, and the parent is further from its goal of 2 GiB. A lab with a small network, few
  cores or little memory omits the pre-touch, the thresholds and C2.
- The parent's steps of 16 ms and the postponed histories were never measured alone.

## Not kept, and wrong guesses

- The parallel collector for the parent pauses for 45 to 80 ms against G1's 75 to 160, but the runs overlap, and its full collection could
  outlast an election timeout.
- We guessed that the switch host's deoptimization at the cut delays the switchovers. Removing its traps changed neither them nor its CPU time.
- We guessed that class loading is costly at the cut. A domain's leader loads 29 classes in the first 700 ms, and the switch host 10. No warm-up of the
  failure path was built.
- Larger batches did not reduce the domains' I/O time, which rose from about 8 to between 9 and 11 CPU-seconds.
- Gateways on C1 save about 1 CPU-second, but their throughput was not measured, so they keep C2.
- Snapshots during a storm, and the feed to two gateways, were not changed.

## Result

Three alternating runs of the whole scenario gave 1,746, 1,611 and 1,612 ms, against 2,162, 2,181 and 1,990 ms for v0.1.0. The initial load
went from between 14.2 and 16.8 s to between 9.7 and 11.6 s. The outage with a standby did not improve: 545 to 649 ms at p99, against 567 to 645.
The parent still hears of the last failed flows only after 500 to 800 ms, while the machine is nearly saturated; why is not known, and it is the next thing to find out.
