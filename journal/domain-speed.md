# The domains in a reroute storm

## Problem

The 120 domain JVMs took over half of the reference fiber cut's CPU time. The parent heard of the last failed flows only 500 to 800 ms after
the cut, and flows with a surviving standby were out for 550 ms at p99.

## Method

The model is a quarter of the reference workload on a machine with 8 vCPUs: `lab generate --domains 10 --switches 1500 --flows 30000`, cut at
5 s, which affects 10,400 flows. It used the JVM options of a large network. A patch that was not kept gave each step, command, commit and flush a
time stamp, and a script read each thread's CPU time and run-queue wait. CPU times are for all 30 replicas in the 1.5 s after the cut, steady load included.

**Times from the model are not reliable.** The same build gave a reroute p99 of 0.9 and 1.6 s, its host's speed varied by a factor of two, and the parent and the switch changed
between runs. A slow run also does less of the storm's work in the 1.5 s. So a gain below is a count, or the CPU time of the one class of threads that the change affects, in one to four runs.

## Why failures were reported late

The trace showed four causes.

1. A broken first leg reached the parent only in a status, which waited for a batch's pacing (up to 100 ms), its commit, and a barrier on each of about 130 switches.
2. The notice to the upstream neighbour was queued for the end of the controller's step, and that step took 133 ms.
3. That step linked lambdas, loaded classes, formatted log lines and ran in the interpreter: about 20 classes for each leader.
4. The machine is saturated, and the lab runs domains at niceness 10. Their controller threads ran for 1.1 s and waited for a core for 5.8 s.

## Changes

| Change | Before | After |
| --- | ---: | ---: |
| No status for a path on a failed route: statuses in a whole storm | 16,200 | 11,400 |
| First-leg failures are logged without pacing, and then reported before log and barrier: `reported` p99 | 709 to 763 ms | 468 to 499 ms, then 184 to 547 ms |
| Hops and removals go to the switches during their commit; changes that nobody awaits wait for a later batch | | not isolated |
| Batches 100 ms apart while legs are requested: commits (20 ms apart before) | 277 | 180 to 225 |
| A warm-up of the failure path, with log lines about links postponed and log segments sized by the inventory: C1's CPU time | 590 to 810 ms | 195 to 230 ms |
| The warm-up for transit domains too, and no timeout for queued compilations | 195 to 230 ms | 75 to 105 ms |
| A young generation of 128 MB, emptied while idle: collections, and their CPU time | 6 to 9, 135 to 190 ms | 0 to 2, under 30 ms |
| The shortest path is tried before a search, and legs are cached: `solveRequest` in a profile | 390 ms | 244 ms |
| A flow's request is logged apart from its paths; a held leg's segments share an earlier batch | | not isolated |
| Broken paths also hold back batches, and a switchover's flush carries no segments: switchovers sent, p99 | 217 to 569 ms | 69 to 195 ms |
| A takeover reads each switch once: reads of 129 switches | 129 to 228 | 129 |
| Domains and switches at niceness 0: outage p99 with a standby | 217 to 1,216 ms (five runs) | 84 to 295 ms (three) |
| Prepares and commits also hold back batches, from 1,000 a second and until a pause of 50 ms: commits | 110 to 232 (three runs) | 83 to 99 (seven) |
| Reports of probes 20 ms apart in place of 4: such reports | 170 | 121 to 211: no gain shown |

Two more were measured in a profile of the simulator, which ran the whole reference cut with C1, once before and once after.

| Change | Before | After |
| --- | ---: | ---: |
| Broken paths and hops are found through their legs, each checked once | 349 ms | 198 ms |
| The rows of corrections are cached, and reused while the same links are full | 472 ms | 358 ms |

The controllers' total stayed at 4.1 s in those two runs, so other frames grew by as much; the machine was busy, and its noise is that large.

## Failures and wrong guesses

- **That the kernel packs threads onto few cores.** Threads waited while a third of the CPU time was unaccounted for. Busy threads spread over all
  cores within 50 ms, and pinning each domain to two cores changed nothing. The missing time belonged to compiler threads that started after the script's scan.
- **The controller on the I/O thread,** which saves two wake-ups for each exchange. The two threads' CPU time for each switch batch was 186 to 255 µs against 225 to 307, and the
  p99 was better in two pairs of runs and worse in one. It would serialize a hub's I/O with its searches, so it was not kept, nor committed.
- **Higher compile thresholds with the warm-up.** A scale of 0.25 in place of 0.02 tripled the compiler's time in the storm (716 ms). 0.1 cost little (263 ms).
- **The first warm-up skipped domains without endpoints,** which are the carriers. A failover's trace showed a leader loading the controller's classes.
- **The first idle collection fired inside a storm,** when a starved process allocated as slowly as an idle one. It now also needs a steady rate.
- **Log segments of 128 KiB** bounded a small group's disk, and cost a large one 200 ms of CPU time in the storm.
- **Reporting a broken first leg ahead of the log broke `FailStatic`.** If the domain's leader then crashed, its successor still listed the path, and the parent failed
  the whole route, which other flows used. 2,000 simulator seeds missed it; one of 100,000 found it. The parent now reinstates the path (`UnloggedFailureTest`).
- **Holding all reports for 20 ms in a storm** gave 511 reports against 685 and 967, and a p99 of 1,573 ms against 1,613 and 1,264. It was not kept, nor committed.
- **Logging a failed route in place of its flows' records** was designed and dropped: by a profile, those records are about 2% of the domains' CPU time.

## What remains

| Threads | CPU time in the model | Made of |
| --- | ---: | --- |
| I/O | 1.0 to 1.2 s | 8,000 switch batches at about 55 µs, of which a third is system calls; signing, and sending to four parent replicas |
| Controller | 0.85 to 0.9 s | 41,000 requests for legs at 8 µs, 19,000 hop changes, and 10,400 flows failed and moved |
| Replication | 0.55 to 0.65 s | 100 to 140 commits at about 4 ms, spread over eight thread wake-ups and two fsyncs |

That is 2.6 to 2.8 s against a budget of 1 s. The profile is flat, in code from C1 with cold caches. C2 would take
each of 40 leaders many seconds of CPU time during the initial load; that was not tried again. Fewer batches save CPU time and add waiting in about equal measure.
Taking the commit out of a batch needs a new leader that adopts unlogged hops and paths from the switches, which was not built.

With four parent replicas and no niceness, the last two runs took 3.3 and 3.6 s, of which I/O was 1.3 and 1.6; they also got further in the 1.5 s. In the full workload the
busiest domain answers 23,000 requests, so its one controller thread alone needs about 0.3 s by these costs.

The last change of pacing did not move the p99 beyond the noise: 1,460 to 2,162 ms against 1,362 to 2,433. With four replicas each report costs a signature and four TLS writes, about
0.5 ms, and each command four reads. Even without a cut a domain sends 24 reports a second, mostly for probes, counters and heartbeats.

A replica's resident memory is 357 to 375 MiB in the model.

Without a cut, a domain answers a request for legs within 1 ms and an ingress command in 4 to 24 ms (median 7), of which the commit takes about 5.

A domain's failover during the cut took 1.5 to 1.9 s until the new session opened, and 0.8 and 1.1 s at niceness 0: 0.3 s for the election, 0.1 to 0.2 s to build the controller, and the
rest to read the switches, all on a saturated machine. A scan of all flows for each switch was a quarter of the controller's time, and is gone. The new leader loads 350 classes and compiles 1,500
methods, which takes more CPU time than the takeover itself, since the warm-up covers neither Ratis's leader nor the table read.

On the final code, one run each of the model passed the independent checker: a silent cut with a p99 of 1,452 ms (slowest flow 5.7 s), and a cut that kills two domains' leaders with 3,436 ms.
