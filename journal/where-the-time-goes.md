# Where the time goes

One table before choosing what to speed up, and one after each big change. Each column is a single run of `fiber-cut` on `wolders`
(43,300 of 120,000 flows), which the independent checker passed.

## Method

All 127 processes share one machine with 32 vCPUs (AMD EPYC), so "a machine" below is a domain, or a process.

| Figure | Source |
| --- | --- |
| Reroute times | The independent checker, from the switches' tables |
| Domains | `paths.jsonl`: when a flow has as many complete, uncut paths as before, grouped by the 32 source domains. Flows that stay refused are left out. |
| Phases | The parent's timeline, which `lab run` prints. It counts flows, and has the parent's step as its resolution. |
| Computing, waiting for a core, asleep | `/proc/PID/task/TID/schedstat` of every thread, every 50 to 100 ms |
| Network and disk | `perf record -a -g` at 199 Hz, by kernel stack; the tracepoints `ext4_sync_file_enter` and `_exit` |

The measuring itself took 1.3 to 2.3 cores in the storm.

**The limit** is an estimate. It assumes 10 ms for an ordered hop, 7 ms for a commit and 28 usable cores, as a model-made study did.

| | With a plan | Without |
| --- | ---: | ---: |
| Detection | 40 | 40 |
| Allocation (measured in a model-made prototype) | | 100 |
| Ordered hops, and round trips to the domains | 20 | 75 |
| Commits, and one probe | 7 | 60 |
| Switches: 60,600 ingress entries at 5 µs on 28 cores, and without a plan also the hops | 11 | 75 |
| **Sum, ms** | **about 80** | **350** |

## Before the speed work: c81166a6

Times are in ms since the cut, as half; 90%; last.

| | With plans | `--plan-budget 0` |
| --- | --- | --- |
| **Reroute p99, and the limit** | **1,069** against 80 | **4,582** against 350 |
| Reroute p50; slowest flow | 420; 14,853 | 2,946; 15,248 |
| Flows: reported to the parent | 431; 560; 560 | 33; 104; 1,219 |
| started | 1,865 flows: 1,367 | 941; 1,614; 1,792 |
| reserved | 300 flows: 2,370; 3,228; 16,319 | 1,792; 2,404; 15,206 |
| prepared | 2,459; 3,293; 16,445 | 2,150; 2,556; 15,222 |
| verified | 2,640; 3,322; 16,617 | 2,490; 2,794; 15,238 |
| logged | 2,689; 3,339; 16,692 | 2,687; 2,971; 15,238 |
| committed, as the parent learns it | 1,367; 1,367; 16,829 | 3,063; 3,356; 15,250 |
| Domains: their first flow is restored | 42; 87; 267 | 23; 52; 91 |
| half of their flows | 408; 430; 436 | 2,269; 2,986; 3,125 |
| 99% of their flows | 429; 452; 2,745 | 4,222; 4,764; 5,114 |
| all their flows | 2,891; 15,434; 16,562 | 5,263; 13,092; 15,248 |
| **Until 90% of the flows are restored** | 0.43 s | 3.23 s |
| Cores: parent; domains; switches; idle | 5.9; 11.1; 5.8; 5.6 | 8.1; 9.6; 4.6; 5.9 |
| The same in the 3 s before the cut | 8.4; 10.1; 4.8; 6.4 | 4.5; 6.1; 3.9; 16.1 |
| The busiest parent's controller thread: computing; waiting for a core; asleep | 26%; 8%; 66% | **67%**; 15%; 18% |
| The busiest domain's | 32%; **50%**; 18% | 20%; 29%; 51% |
| The busiest switch thread | 53%; 24%; 23% | 39%; **42%**; 19% |
| Share of CPU time in the network stack: parent; domains; switches | 5%; 13%; 15% | 3%; 12%; 18% |
| Share in the file system | 1% | 2% at most |
| A domain replica's fsync, p50; p99; sum for the average replica | 1.2; 11; 2.4 ms | 0.7; 5.9; 20 ms |
| **Why the last were last** | The 300 flows that the plan could not serve were negotiated after it, and the last of them only by a retry. They hold up one domain's p99. | Waiting for the parent: the five last domains have 900 to 2,000 flows, near the median of 1,185. After 5 s, only retried refusals remain. |

The run with plans was on a busy host (177 vCPU-seconds of waiting for it). Three runs on a quiet one had a p99 of 420 to 500 ms.

**What follows**

1. **The machines are busy, mostly with work that is not the reroute.** With plans, the storm uses no more cores than the quiet before it. Threads wait for a core longer than they run.
   So give each less to do: telemetry, the building of plans, messages for each flow, and the lab's own switches. Disks do not matter.
2. **Without a plan, everything waits for one thread.** Half of the flows have not started after 0.9 s, and each later phase adds 0.2 to 0.9 s, which is one or two of its steps.
3. **The tail is a matter of coordination:** refused flows wait up to 15 s for a retry, on a machine that is half idle by then.

**Past the limit.** On a slower machine with 32 vCPUs, the same run used 30 cores before the cut. The plan was not ready, p99 was 10.6 s, and honest domains became a last resort.
The checker failed it with 555 `packet_crossed_failed_link`: a switch thread of the lab had applied the cut 182 ms late. That may also explain the earlier runs with this violation.

## On several machines

**The question,** written before the run: on one machine, threads wait for a core for longer than they run, and every tier's CPU time delays every other's. Is that the limit, or
do the parent's one thread and the rounds between the tiers remain when each tier has cores to spare? The answer decides between cutting CPU time anywhere and changing the coordination.
The smallest layout that separates the tiers has 88 vCPUs: 8 for each parent replica, 32 for the domains, 16 for the switches, and 8 for the gateways and the client.

Three single runs of e56d60ff, on virtual machines of 8 vCPUs whose host took up to half of their CPU time. The network's least round trip was 3 ms.

| Machines | Case | Result |
| --- | --- | --- |
| 11 | No plans | **Failed** the checker: 155 false refusals and 4 pending flows. The load met domains that were still compiling, 30 of them became a last resort, and 16,239 flows showed `domain_unavailable`. |
| 15, with 64 vCPUs for the domains | No plans | Passed. The load took 15 s, and the cut **4,630 ms** at p99 (p50 2,574), against a limit of 350. |
| 15 | Default | **The load never settled.** 18 sessions ended without a fault, and first probes counted as lost 2,010 times, mostly at one slow source. |

The run that passed, in ms as half; 90%; last, and in cores until 90% of the flows were restored (3.1 s):

| | |
| --- | --- |
| Domains: first flow; half of their flows | 46; 93; 107 and 2,095; 2,404; 3,166 |
| 99% of their flows; all | 4,400; 4,736; 4,877 and 4,831; 12,851; 15,168 |
| A parent's machine: user; system, with the network; idle; disk | 2.2 to 3.3; 0.7 to 1.0; 3.3 to 4.9; 0 |
| Its controller thread: computing; waiting for a core; its collector | 58 to 82%; 1 to 4%; 0.5 to 0.7 cores |
| A domains' machine | 1.1 to 2.9; 0.7 to 1.4; 0.9 to 5.8; at most 0.3 |
| A switches' machine | 2.0 to 2.2; 1.6 to 1.7; 3 to 4; 0 |
| Why the last were last | Every domain has the same tail from 3.1 to 4.7 s, whatever its machine and its number of flows. So they wait for the parent. |

**The answer:** four times the cores gained nothing. The parent's one thread, its collections and the rounds are the limit, and the shared machine only adds to them.
The failures were the more useful result: they led to [the fixes for late first probes](overload-taken-for-a-fault.md) and to a back-off after a failover. No run on several machines has checked those.

## After the speed work

One machine again. The runs without plans were made in one series with c81166a6, which then took 5,528 ms and 94 core-seconds; the host's noise is as large as any difference.

| | With plans, 1cdbdb2e | `--plan-budget 0`, 9582ae19 |
| --- | --- | --- |
| **Reroute p99, and the limit** | **419** against 80 | **5,012** against 350; 5,741 on a busier host; 4,105 with the earlier heaps |
| Flows: reported | 465; 479; 479 | 75; 151; 1,230 |
| started | 1,894 flows: 895 | 769; 1,441; 1,812 |
| reserved | 252 flows: 2,028; 2,655; 14,446 | 1,653; 2,108; 13,045 |
| prepared | 2,099; 2,688; 14,467 | 2,080; 2,897; 14,425 |
| verified | 2,164; 2,735; 14,487 | 2,722; 3,641; 14,445 |
| committed | 721; 838; 14,518 | 3,891; 4,382; 14,455 |
| Domains: half of their flows | 365; 388; 401 | 2,161; 3,667; 3,839 |
| 99% of their flows | 383; 417; 2,019 | 4,763; 5,041; 5,263 |
| Cores until 90%: parent; domains; switches | 4.1; 14.0; 4.4 | 8.2; 10.7; 4.2, or 103 core-seconds |
| The same before the cut | 3.3; 6.6; 2.5 | 3.5; 7.0; 2.6 |
| Controllers' memory, GiB | 34.7 | 35.6 (31.2 in the second run) |

Network and disk were not sampled again. Memory, the plans' CPU time and the lab's switches gained. **The cut without a plan did not.**

**What stands in the way**

1. A second holds 28 usable core-seconds, and the unplanned storm takes about 100. Each change to the steps and the pacing moved that work, and removed none. It needs fewer messages and objects for each flow: work for each route.
2. The parent's thread cannot start all flows in under 1.8 s, and each of four later phases adds 0.4 to 1.2 s.
3. The slowest flow, at 14.5 s in nearly every run, is one that was still pending at 2 s, was then refused, and was installed later, apparently when a delete freed capacity. So the first table's third conclusion was a wrong guess: it needs its refusal earlier, not its retry.

Three later runs with plans, of fb99d13a on a quiet host and alternating with 0.4.0, took 306 to 319 ms: see [the table](steady-state.md#against-040). They precede 3b38b50f, which restores one write for each transit switch.

## Version 0.5.0: a6f564b8

After [the parent's queue of batches](unplanned-cut.md) and [the window of negotiations](shortages.md#a-window-of-negotiations). The phases are those of one quiet run each, as half; 90%; last.
The planned run's are from 002529a0, a little earlier. The first version, 10ec75a9, alternated with that commit. Network and disk were not sampled again.

| | With plans | `--plan-budget 0` | 10ec75a9, which has no plans |
| --- | --- | --- | --- |
| **Reroute p99 of three runs, and the limit** | **368, 376, 379** against 80 | **3,514, 3,588, 5,468** against 350 | 2,141, 2,235, 2,399 |
| Release 0.4.0, alternating | 390, 433, 446 | 2,997, 3,223, 4,709 | |
| Flows: reported | 381; 382; 382 | 43; 85; 1,216 | |
| started | 1,895 flows: 695; 1,028; 1,028 | 529; 1,362; 1,368 | |
| reserved | 244 flows: 1,650; 2,458; 14,486 | 1,090; 2,190; 14,745 | |
| prepared | 1,699; 2,488; 14,536 | 1,346; 2,500; 14,765 | |
| verified | 1,748; 2,498; 14,546 | 1,813; 2,862; 14,785 | |
| committed | 695; 745; 14,566 | 2,352; 3,106; 14,805 | |
| Domains: their first flow | 25; 47; 52 | 19; 32; 48 | 81; 238; 310 |
| half of their flows | 288; 302; 319 | 1,417; 2,148; 2,407 | 1,285; 1,540; 1,712 |
| 99% of their flows | 306; 318; 1,571 | 3,284; 3,399; 3,448 | 2,125; 2,262; 2,479 |
| Cores until 90%: parent; domains; switches | 4.3; 13.3; 5.1, or 8 core-seconds | 8.7; 10.7; 4.3, or 72 core-seconds | 4.1; 13.0; 4.6, or 43 core-seconds |
| The same before the cut | 3.2; 5.5; 2.4 | 2.6; 4.3; 2.0 | 0.8; 3.4; 2.6 |
| The busiest parent's controller thread: computing; waiting for a core | | 55%; 25% | |
| Why the last were last | They were negotiated after the plan, or refused until a delete | They waited for the parent: the five last domains end within 52 ms of each other | |

**The first version is faster without a plan,** on 60% of the CPU time. It has none of the later checks of a lying parent replica, and its parent uses half as many cores in the storm. Which later change costs what was not measured.
In two of 0.4.0's three planned runs its own judge found false refusals (4 and 28); the independent checker passed all runs.

### Other cuts

Single runs. *Wait* is the time for which the vCPUs waited for their host.

| Case | Commit | Wait, s | p99, s | Notes |
| --- | --- | ---: | ---: | --- |
| `fiber-cut-partial` | c7e5d58a | 154 | 4.2 | 12,900 negotiated flows take as long as 39,000, so rounds matter more than their size. |
| `fiber-cut-double` | 6f0d14a2 | 209 | 7.0; 8.8 | 625 late refusals after 10 s |
| `fiber-cut-leader-pause` | c7e5d58a | 3 | 4.1 | 26,000 flows were negotiated instead of activated. Standbys took 614 ms. |
| `fiber-cut-parent-down` | 6f0d14a2 | 32 | 21.5 | From the cut. The first reservation came 6 s after the first start. Earlier, on a starved host: 50 s. |
| `blackhole` | a5808836 | 5 | 7.3 | 1,911 late refusals after 10 s |
| A generated network | c7e5d58a | 8 | 0.43 | The lab's judge passes it. |
| The same with `--feature-share 0.1` | c7e5d58a | 29 | 2.4 | It **fails** the judge: 606 late refusals, 23 missed preemptions. The outage was 0.42 s at p99. |
| That after the [cheaper trials](preemption.md) | 002529a0 | 517 | 5.7 | It **fails**: 1,001 late refusals, 12 false ones at the end, 3 missed preemptions. |

## Version 0.6.0 on several machines

**The question,** written before the run: one machine gives the storm about 25 cores, and it needs all of them, so no change of the order shows there. With cores to spare for each tier,
does the shorter wait for grants bring the cut without a plan to 2 s, does the window of negotiations then delay it, and is the planned cut still under 600 ms?

Sixteen virtual machines of 8 vCPUs: one for the gateways, four for the parent, seven for the domains and four for the switches. Their traffic passed through tunnels on their own cores, and their hosts took up to 4.5 cores of some.
[Single runs](grant-wait-in-a-storm.md#the-window) compared the windows. Then 1546ef73 alternated with 0.5.0. All nine runs passed the independent checker.

| | 0.5.0, no plans | 1546ef73, no plans | 1546ef73, with plans |
| --- | --- | --- | --- |
| **Reroute p99 in ms, and the limit** | 2,839; 2,718; 2,580 | **1,687; 1,928; 2,179** against 350 | **365; 867; 347** against 80 |
| p50 | 1,976; 1,950; 1,862 | 1,180; 1,185; 1,535 | 307; 528; 301 |
| Flows that fit and are refused or pending after 2 s; none is after 5 s | 1,062; 1,163; 979 | 40; 190; 532 | 111; 468; 373 |
| False refusals of the lab's judge | 0 | 0 | 0; **138; 74** |
| Inversions after 10 s (disconnected) | 146 (0); 222 (2); 96 (0) | 86; 126; 224 (0) | 73; 49; 79 (0, but one after 2 s) |
| Request to installed before the cut, p99 in ms | 278; 245; 217 | 379; 422; 698 | 1,826; 2,448; 2,210 |

The median run without plans, in ms as half; 90%; 99%, and in cores during its first 1.7 s:

| | |
| --- | --- |
| Flows: reported; started | 40; 54; 651 and 264; 511; 719 |
| reserved; prepared | 575; 1,151; 1,388 and 782; 1,317; 1,547 |
| verified; committed | 904; 1,432; 1,633 and 1,257; 1,602; 1,944 |
| A parent's machine: busy; its controller thread; its helpers; sent | 3.3 to 4.3; **0.67 to 0.86**; 0.7 to 0.9; 16 to 32 MB/s |
| A domains' machine: busy; disk | 2.4 to 3.8; at most 0.2 |
| A switches' machine: busy; taken by its host | 2.2 to 2.7; 0.2 to 3.7 |

**The answer:** the median is under 2 s, with little margin, and the parent's thread is the limit there. Requests before the cut were slower than with 0.5.0, which was not traced.

## Version 0.6.0 on one machine

### Before the speed work: e3cb9096

One run without plans on 32 vCPUs (Xeon, 2.8 GHz), with async-profiler in all 127 processes. Its p99 was 5,413 ms, and two runs without that profiler took 4,724 and 5,465 ms. Cores are from each thread's `schedstat`.

| | |
| --- | --- |
| Flows started; reserved; verified; committed: half and 90%, in ms | 691, 1,993; 1,540, 2,985; 2,882, 4,124; 3,904, 4,881 |
| Source domains, as half; 90%; last, in ms: half of their flows restored, and 99% | 3,619; 3,701; 3,747 and 5,303; 5,423; 5,485 |
| Core-seconds in the first 4 s: parents; domains; switches; gateways; idle | 37; 40; 16; 4; 22 |
| Cores before the cut | 13 |
| A parent's controller thread: computing; waiting for a core; collections and sleep | 56%; 25%; 19% |
| The domains' controller threads: computing; waiting for a core | 16; 38 core-seconds |
| Why the last were last | Standbys waited for the window and for their grants. The 4,700 disconnected diverse flows need two updates in turn, and 700 refusals need several rounds after the others have settled. |

That led to [a shorter wait and a wider window](grant-wait-in-a-storm.md), and to less work on [the parent's thread](prefetching.md), in [its searches and collections](parent-garbage.md), and in [the domains](domain-costs.md).

### After it

One run without plans on 32 vCPUs (AMD EPYC), on a quiet host, of the code of 2f5f8a53 with an open window. The independent checker did not judge it. Times are in ms.

| | |
| --- | --- |
| **Reroute p99, and the limit** | **2,651** against 350. Three more runs with either window took 2,706, 2,916 and 3,119. |
| Flows started; reserved; verified; committed: half and 90% | 417, 931; 931, 1,461; 1,461, 2,013; 1,815, 2,393 |
| Restored, as half and 99%: one path; a standby; both paths of a disconnected flow; refused | 1,300, 1,638; 1,913, 2,625; 2,425, 2,816; 1,296, 2,726 |
| Core-seconds in the first 2 s: parents; domains; switches; gateways; idle | 18; 22; 9; 1; 13 |
| Cores before the cut | 10 |
| A parent's controller thread: computing; waiting for a core; asleep | 61%; 20%; 19%, with no collection |
| Why the last were last | They are the standbys, which follow the disconnected flows, and the refusals. |

Network and disk were not sampled again.

**The comparison with 0.5.0 on one machine failed.** Six alternating runs met a starved host, with 353 to 2,973 s of waiting for it. All three of 0.5.0 and one of 0adf25b4 gave no result in 290 s.
The next took 29 s at p99, and the lab's judge found 119 unexplained losses and 118 of bystanders, which were not traced. The last took 9.4 s, and passed the independent checker. So the figures above have no run of that checker, and no alternating one.

With plans, three runs of 0adf25b4 on the slower machine of the first table took 1,234, 544 and 6,870 ms. Their host took 5%, none and 20% of the CPU time before the cut, and the last plan lacked 32,000 flows.
All passed the independent checker, and the lab's judge failed them for 639, 96 and 937 false refusals.
Before the speed work, runs there took 472 to 1,022 ms and failed the judge too. On a quiet faster machine, that code took 422 ms without a violation.

### Other cuts with the wider window

Single runs with the default plans, of the code of 2f5f8a53 and the first form of the wider window, on 32 vCPUs (AMD EPYC). *Wait* is the time for which those waited for their host.

| Case | Wait, s | p99, s | Goal, s | Independent checker | False refusals of the lab's judge |
| --- | ---: | ---: | ---: | --- | ---: |
| `fiber-cut-partial` | 259 | 2.7 | 2 | passes | 0 |
| `fiber-cut-double` | 54 | 6.8; 8.7 | 2 | passes; **14 and 6 disconnected flows are inversions** after 10 s | 3,404 |
| `busy-links-cut` | 2,268 | no result in 290 s | 2 | | |
| `carrier-cut` | 1 | 9.4 | 4 | **fails:** one false refusal at the end | 9,662 |
| `regions-large`, `cut` | 1,049 | not recorded | 4 | | |
| `fiber-cut-leader-pause` | 4 | 3.7 | 4 | not run | 17 |
| `fiber-cut-leader-kill` | 0 | 3.6 | 4 | not run | 21 |
| `fiber-cut-domain-pause` | 1 | 7.9, of which the domain is paused for 7 | 4 | not run | 581 |
| `blackhole` | 1 | not recorded | 4 | **fails:** four false refusals at the end | 9,252 |
| `fiber-cut-parent-down` | 1 | 18.1, or 15.1 from the restart | 8 from the restart | not run | 72 |

Before the cut, while plans were built, a request was installed in 213 to 293 ms at p99 in the seven of these runs that recorded it and had a parent.

### What stands in the way

1. **One machine: CPU time.** The storm gets about 25 cores, and the others stay idle while threads wait. Normal hours take 10 of them, and most of that work has a promised detection time, so it cannot yield.
   Two seconds hold 50 core-seconds, and the cut needs about 68. No function of the domains or the parent has more than a few percent.
2. **Separate machines: the parent's thread,** which computes for 67 to 90% of the storm. A further factor needs flows in columns, or in shards. Neither was built.
3. **A shortage: searches that fail.** After a lost carrier the thread is busy for over 8 s, also on a machine of its own. *Simulated*, the searches take 21 CPU-seconds in 5 s, and 63% of that is the search for new pairs.
4. **A plan is a cliff on a starved machine.** With a fifth of the CPU time withheld, the plan lacked 29,000 flows at the cut, and p99 was 6.7 s. The cut without a plan took 8.4 s there.
5. **After the parent's restart,** half of the flows start only 9 s later, and the reroute then takes 6 s. That was not worked on.

## The final runs of version 0.6.0

00d08959 on 32 idle vCPUs (AMD EPYC). With plans it alternated with the first version, and without them with 0.5.0. All twelve runs passed the independent checker.

| | With plans | 10ec75a9 | `--plan-budget 0` | 0.5.0, `--plan-budget 0` |
| --- | --- | --- | --- | --- |
| **Reroute p99 in ms, and the limit** | **479; 538; 412** against 80 | 2,386; 2,039; 2,082 | **3,259; 3,854; 2,921** against 350 | 4,202; 4,108; 4,715 |
| False refusals of the lab's judge | 73; 33; 0 | 0, by its earlier judge | 9; 23; 12 | 29; 27; 51 |
| Flows that fit and are refused or pending after 2 s | 455; 389; 231 | 713; 1,109; 1,120 | 914; 910; 946 | 830; 805; 787 |
| The same after 5 s | 0 | 0 | 0 | 0; 0; 170 |
| Inversions after 10 s (disconnected) | 45; 48; 100 (0) | 487 (25); 466 (81); 452 (49) | 488; 397; 346 (0) | 395 (13); 484 (2); 433 (8) |
| Waiting for the host, s | 37; 33; 7 | 85; 1; 2 | 9; 47; 5 | 11; 4; 21 |

The median runs. Network, disk and the single domains were not sampled again.

| | With plans | `--plan-budget 0` |
| --- | --- | --- |
| Reroute in ms: half; 99%; last | 435; 479; 14,564 | 2,435; 3,259; 14,524 |
| Committed, as the parent learns it: half; 90%; last | 721; 831; 14,569 | 2,733; 2,887; 14,528 |
| Core-seconds in the first 2 s: parents; domains; switches; gateways; idle | 14; 20; 10; 2; 14 | 17; 20; 8; 1; 14 |
| Cores before the cut | 16 | 9 |
| The busiest parent's controller thread computes | 59% | 59% |

**What stands in the way** is as before: without a plan, one thread of the parent and three quarters of the machine are busy for the first 2 s, and fewer than half of the flows are done by then. The first version is still a second faster.
With a plan, the 190 flows that it leaves out get their first reservation only after 1.9 s, and the refused flows that fit wait for them.
