# Switch speed

## Problem

In the fiber cut of the reference workload, the switch host and the domains' I/O threads took about 20 of 45 CPU-seconds, and flows with
a surviving standby were out for 550 ms at the 99th percentile. Nobody knew why a switchover took so long.

## Method

All machines are AMD EPYC virtual machines, and each figure is one run unless a range is given.

| Setup | What it runs |
| --- | --- |
| Forwarding | A recorded run's 3.1 million table changes, and then its 139,000 packets a second, on 16 threads without controllers; an idle machine with 8 vCPUs |
| One thread | The same tables and packets in virtual time; a loaded machine |
| Quarter | `lab run` with 10 domains, 1,500 switches and 30,000 flows, with the large network's JVM options; 8 vCPUs |

A dependent cache miss costs 190 to 220 ns there, even within 16 MB. Independent misses cost 19 ns each.

## Why switchovers were slow

The cut and the port status took less than one tick. After that, every thread of the chain waited for a core. In the first 500 ms of the
quarter run, the domains' controllers ran for 0.6 s and waited for 7 s, and the switch threads ran for 0.45 s and waited for 1.2 s. Their timers were up to
540 ms late. Three things added up:

- The lab ran domains at niceness 10 and switches at 5, behind the parent's searches.
- The first failed link took a branch that the compiler had omitted, and 16 compiled methods of the forwarding path were discarded within 6 ms.
- A switch thread forwards the frames that are due before it executes a message. With a quarter of a core and slow code, little was left for messages.

## Changes

| Change | Setup | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Flow-mods, meter-mods, packets and table reads as bytes, instead of openflowj's objects | Forwarding, on a loaded machine | 2.0 µs a change | 0.8 µs | yes |
| An event heap with its times in an array | Forwarding | 3.0 to 3.1 cores | 2.4 to 3.0 | yes |
| Traffic grouped by source and destination domain | One thread | 2.2 to 2.6 µs a hop | 0.8 to 1.1 | yes |
| The same | Forwarding | 2.4 to 3.0 cores | 2.6 | |
| Prefetching lookups in batches, level by level (18d822b) | One thread, random order | 4.1 µs a hop | 1.8 | no |
| The same | Forwarding | 2.4 to 2.6 cores | 2.4 to 2.5 | |
| No uncommon traps in the switch host | Quarter | 0.60 s of compilation in the storm; standby p99 921 ms | 0.14 s; 424 ms | yes |
| Twice the young generation | Quarter | 2 or 3 pauses of 34 to 151 ms in the storm | 0 or 1 | yes |
| Six recycled buffers for each I/O thread, and no heartbeat after a message | Quarter, two alternating pairs | domains' I/O 1.15 and 1.29 s in the storm's 2 s | 1.04 and 1.06 s | yes |
| Two missed hellos instead of four | Unit test | detection in 300 to 400 ms | 100 to 200 ms | yes |
| Port status as bytes | Quarter | 16 ms of class loading in all domains | not measured | yes |
| An entry's key in its fields; a message and its length in one buffer | | | not measured alone | yes |

With these and the domains' own changes, all at niceness 0, the standby p99 was 75 to 190 ms in four quarter runs. That machine is
saturated throughout the storm, and a barrier's round trip was 56 ms at the median and 639 ms at p99; it was 6 ms before the cut.

An earlier trial had found no gain from removing the traps (`reroute-speed.md`). Single runs of the standby p99 ranged from 420 to 1,380 ms
at the old niceness, so only the compilation time establishes this gain.

## What did not work

- **Prefetching** overlaps the misses, but reads every table that a frame might visit, and hashes twice. That cost 0.5 µs a hop, as much as it saved.
- **False sharing** was the guess for why grouping gains less on 16 threads than on one. Tuples for each thread and conditional card marks changed
  nothing. The likelier cause is the sample: 14% of the packets, on 1,000 unrelated paths, which no order can group.
- **Ticks of 10 ms** instead of 1 ms saved only the wake-ups, about 5%.
- **Netty's pooled allocator**, without accessibility checks, left the domains' I/O time at 0.73 s in 2 s.
- We guessed that the kernel left cores idle while threads waited. It did not: our accounting had missed threads that started during the storm.

## What remains

| Work | Cost | Floor |
| --- | --- | --- |
| A hop, of 1.8 million a second | 1.3 µs | 0.35 µs with every line cached. The 775,000 entries are each used about twice a second, so a bucket and an entry must come from memory: 0.4 µs more, unless the misses overlap. |
| A batch of messages to one switch, in the domain | 30 µs to write, 14 µs to read the reply | about 21 µs in the kernel and BoringSSL |
| The same, in the switch | 20 µs, mostly the kernel's send | |

The quarter run's storm has about 100,000 messages in 11,000 batches, so batches cost ten times as much as the messages in them. Forwarding
in under 1 µs a hop would need flat tables, with an entry in its bucket, and a pipeline that runs many frames at once. That was not built.

## Two cores

With a parent of four replicas, the fiber cut of 8 domains and 1,500 flows ended with hundreds of false refusals on 2 cores. The one switch thread
shared them with 30 busy JVMs, and fell 15 s behind its packets. Up to four runs shared a machine, each on two of its vCPUs.

| Settings (cumulative) | Runs that passed | Reroute p99 |
| --- | --- | --- |
| Unchanged | 0 of 1 | over 17 s |
| Other processes at niceness 10; no C2 in the lab and the switch host, where it took 15 CPU-seconds of the start | 1 of 2 | |
| No idle collections in the parent, whose page faults took a tenth of the CPU time | 0 of 1 | 8.6 s |
| The serial collector, and young generations of 12 to 32 MB | 1 of 2 | 9.9 s |
| Compile thresholds times 0.2, which add about 5 s to the start | 5 of 5, three with a further trial setting | 6.8 to 10.8 s |

Niceness 5 still left the switch 5 s behind. Turning off huge pages, `SCHED_BATCH`, and precedence for the parent changed nothing that one run
could show. A domain replica's main thread takes about 1 CPU-second to start, with no part above a sixth. The demo takes 61 to 63 s.

With these settings as the defaults, 18 of 23 runs passed the lab's judge, with a reroute p99 of 5.4 to 12.9 s. So 2 cores are still not reliably enough.

| Failed runs | Finding |
| --- | --- |
| 3 | One or two flows ended falsely refused or pending. |
| 1 | `path_incomplete`: 1 s after the cut, an ingress switch got a new flow's entry for a route whose next hop was missing, and the switchover to its standby 56 µs later. The parent had probably removed the failed route while the commit was on its way. No packet took it. |
| 1 | One flow lost a healthy path, and packets. Its evidence was overwritten, and 20 more runs did not repeat it. |

The last two probably have one cause, which is an inference from the code and is not fixed. `FailureHandler.failRoute` removes a broken route's hops
at once, even while a commit on that route is on its way to a slow ingress. The ingress then installs a path that ends at the missing hop, before the cut link,
so the judge cannot see that the cut damaged it. Without a standby, that gives exactly the three findings of the last run. A fix would keep the hops until the
ingress has acknowledged the failure.

## Open vSwitch on a loaded machine

`fiber-cut` failed with packets on paths that the tables did not have yet. All of the storm's first changes had one timestamp, 75 ms after the first
packet on a new path. The monitor read until no socket had data and decoded as it read, so in a storm the read did not end. It now decodes after
the run. One run at a load average of 30 to 70 then passed; before, one of three had failed.

## An exact-match cache

On a slower machine, where a dependent cache miss costs 200 to 440 ns, the switch host took 7 of 32 cores before any cut. A hop followed about 30 references.
Each sender's frame now carries the element that its last pass recorded: the entries, the port and the next element. An entry has the version at which
it was removed or overlapped, so a storm invalidates only the flows that it moves. A version for each switch would have invalidated the busy switches all the time.

The setup is *Forwarding*, on 8 threads and 4 cores. One process changed its mode every second, so all rows had the same neighbours.

| Mode | CPU time for a packet | Kept |
| --- | ---: | --- |
| No cache; frames between partitions already pass by reference | 23 to 24 µs | |
| The cache | 13.2 to 13.4 µs | yes |
| Also prefetching the due arrivals, one depth of references at a time | 11.7 to 12.1 µs | no: 150 lines in 12 classes for a tenth. The commit "Cache the software switch's lookups, and apply a fault at one instant" has it. |

We expected 5 µs. Links of about 100 µs keep a batch of arrivals small, and a hop still reads a frame, its trace, two ports, a transmitter and two entries.
Separate runs of the variants had shown no gain at all, because the machine's speed changed by more than that between them. This gain is the lab's, not the product's.

**A late fault.** The command for a cut waited in a thread's queue while that thread read sockets and advanced its fabric. So one partition cut its links 182 ms after the recorded
time, and the checker found 555 packets on failed links. A partition now reads a shared schedule before each advance (`HostScheduleTest`).
