# Cache misses on the parent's thread

**Problem.** In the fiber cut of `wolders` without plans, the parent's controller thread needed 2.6 s of CPU time for 39,000 flows, and every round waited for it.
This continues [the work around the allocator](flat-work.md). The aim was to take 1 s out of that work. **It was missed:** in a replay, the changes below save about 0.5 s of 3.0.

## Method

The ordered inputs of one parent replica were recorded in a real run. A throwaway program executed them again with each build, at the recorded pace, on 5 cores of a shared machine
(Xeon, 2.8 GHz). async-profiler sampled it every 0.4 ms, with line numbers. The figures are the thread's CPU time in the 5.5 s after the cut.

The program also printed checksums of all outputs and of all writes to the log. Equal checksums show that a change has altered no decision and no byte.

**Each figure is one run, and equal code took 2.9 to 3.9 s.** Even two simultaneous runs of nearly equal code differed by 8%. So the table compares single passes.
No change was timed alone on real processes.

## What a miss costs

| Random reads of 1 GiB, in ns | With huge pages | Without |
| --- | ---: | ---: |
| Each depends on the last | 260 to 510 | 450 to 480 |
| Independent, in a short loop | 30 to 50 | 95 to 120 |

So an object that a pass does not prefetch costs ten that it does. The existing prefetching loop called a lambda for each flow, and was too long for its misses to overlap: its first read of a flow
took about 180 ns. It also read only some of the cache lines of a flow, a task and a route, and none of an update, a status or a probe.

## Each change

In ms. *After* is the first run with that change, and *later* has the range of four later runs on a busier machine.

| Commit | Change | Pass | Before | After | Later |
| --- | --- | --- | ---: | ---: | ---: |
| 31936f38 | Hops, probes and ingress commands get their sizes while they are in the cache | Sending | 88 | 56 | |
| | The changed routes are visited once, not twice | Hops | 61 | 44 | 43 to 47 |
| | A sweep's counters are looked up before their ports are resolved | Detection | 334 | 296 | |
| | Updates share their empty exclusions | Starts of updates | 37 | 32 | |
| 575632cf | The log's encoder thread builds the history entries, which costs it about 130 ms | Records and histories | 266 | 94 | 112 to 118 |
| 04dc56be | Short prefetching loops for every cache line of flows, updates, statuses and probes | Failed routes | 129 | 74 | 70 to 136 |
| | | Reconciliation | 132 | 92 | 96 to 115 |
| | | Acknowledged hops, probes and offers | 180 | 130 | 143 to 156 |
| | | Commits | 84 | 74 | 69 to 81 |
| | | Statuses | 175 | 133 | 142 to 147 |
| | | Arrived probes | 34 | 19 | 18 to 24 |
| 4969e8c7 | A flow whose penalties avoid nothing skips the levels of exclusions | Starts of updates | 33 | 24 | 23 to 26 |
| | A log line lists at most 16 labels | Logging failed routes | 15 | 7 | |
| | An update keeps its stream header | Headers of requests | 26 | 4 | |

Requests and replies, which none of these changes touches, took 307, 306 and 283 ms in the first three runs, and 260 to 300 in the later ones.
The whole thread took 3,288 ms before the first three commits and 2,678 ms with them, in successive runs, and allocated 635 and 571 MiB. Each change left both checksums as they were.

## Why routes are checked in a storm without a liar

Checks of single routes took a tenth of the thread. The guess was that the screen mistakes new traffic for drift. A trace of every sign showed otherwise:

- 1,340 checks began in 5 s, and only 420 of them in the first 2.5 s. Between 250 and 490 were active from 1.7 to 5 s.
- Many signs were real. The starved switch host held 10 to 60 packets of a route, which is up to a second of its traffic. In a sample of 50 signs, about a third were of that kind, and the others were drifts of a few packets.
- Such a sign at a sentinel starts the checks of a domain's reference routes.

A domain that holds packets for a second looks like a blackhole until they arrive. So no threshold was changed: only CPU time for the switches removes this cause.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| Prefetching answered rounds and their demands, the waits of late updates, and the routes of polls and repeated probes (15caf90b has all but the demands) | Removed. In two pairs of simultaneous runs, replies took 128 and 133 ms against 125 and 130, the timeouts the same, and the passes over routes 20 to 30 ms more. The likely reason is that those loops read little of each object. |
| Prefetching the screens of a sweep, on the worker (4969e8c7) | Removed. The worker took 626 ms against 631. |
| The parallel collector, which has no fence in its write barrier | 2.6 s against 3.1 to 3.9 s in successive runs, but only 7% less in simultaneous ones. That does not pay for its full collections. |
| Uncommon traps in the compiler | 3.9 s against 4.1 s in simultaneous runs, which is within their noise, and 14.5 s of compilation against 8.0 |
| Forking the sizes or the history entries to helpers | Not built. A step sends and logs just after it has started its searches, so the helpers are busy and the thread would run the tasks itself. |
| Publishing repairs later than 1.5 s | Not built. The manual promises that bound. |
| Deferring the statuses of finished repairs | Not built. A status can free capacity or start a standby's update, and most of its cost is finding out whether it does. |
| A smaller window for the largest plan while requests wait | Not built. That plan has 7 s between the load and the cut, and a late one costs the planned cut seconds. It needs runs at full size. |

## What stands in the way

No line of these passes has more than 1% of the thread's time. A flow still touches about 20 objects in each of its passes, and every store of a reference into an old one
reads the collector's card table. Prefetching took an eighth to two fifths off a pass. A further factor needs flows in columns, or in shards on several threads.
