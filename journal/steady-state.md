# The cost of normal hours

## Problem

With no fault, the reference workload's controllers used 14 of 32 cores, against 6.5 in release 0.2.0 and a target of 2. A cut then lacked those cores.

## Method

*Full* is the reference workload on 32 vCPUs, beside builds and tests. Each such figure is one run. The switch host's work is constant, yet its CPU time
ranged from 3.3 to 4.8 cores, so these runs differ by up to 40% for no reason in the code. *Medium* is 8 domains, 6,000 flows and 2,000 changes a minute on
8 vCPUs, with the large network's JVM options. Temporary counters and timers gave the messages and delays.

## What the time was made of

The profiles were flat: no method had a tenth of the whole. A thread that wakes costs 100 to 200 µs on these virtual machines, probably because 128 JVMs leave no
cache warm. So the cost follows the number of messages. The parent exchanged 7,100 a second with its children, each over four connections. Most were
negotiations of plans, which advanced in every batch. Their search results also made `BatchPacer` see a storm, so the group ordered 450 batches a second.

## Changes

| Change | Setup | Before | After |
| --- | --- | --- | --- |
| Plans advance every 100 ms, and background reports wait 30 ms (now 10) | Medium | 1,380 messages a second; domains 1.67 cores | 800; 1.24 |
| Those plan steps, pacing unless the controller is rerouting, and small commits without a second batch | Full | 7,100 messages and 450 batches a second; 14.0 cores | 2,400 and 200; 8.6 |
| No performance counters, whose thread woke 20 times a second | Full | 0.09 cores | 0 |
| Idle Raft followers get changes once a second | Medium, two pairs | Raft's threads 0.47 and 0.49 cores | 0.45 and 0.41 |
| Compilers at a lower priority | Medium, saturated | request to acknowledged p50 126 ms | 45 |
| The same | Full | initial load 18 s | 30 s; 17 to 23 with the next change and a faster search |
| Less inlining in the parent | Its warm-ups alone | 40 CPU-seconds of compilation | 30, at the same speed of the code |
| No relocation of the class archive | Full | 35.7 GiB of private memory in the domains | 32.1; resident sizes count shared pages, and barely change |
| Idle collections whenever no reroute is in progress | Full | a young collection of 50 ms in a parent, during the activation | none in the parent examined, in three runs; two domains still had one in the run examined |

Not measured alone: signature checks on the leader's I/O threads, reused hash objects, 10 ms of coalescing for background reports, no concurrent
refinement in G1, and gateways at the controllers' priority.

With all changes, and others of the same day, Medium's request to installed p50 was 275, 516 and 405 ms while plans were built, on a saturated machine.
Alternating runs of 04ed2cb4 gave 706, 14,531 and 2,268 ms; the second had a violation.

The first change had a fault. A plan that opened early in the initial load counted as built, and then took the other flows too slowly, so a cut found
two thirds of it. The plan of the largest risk is now opened again when that risk grows.

## What did not work

| Idea | Result |
| --- | --- |
| Preallocated log files | `fdatasync` 0.62 against 0.71 ms when idle, and 1.9 against 2.1 ms during a full run |
| Traffic slots of 5 ms instead of 25, for shorter bursts in the switches | 8% more CPU time in the switch, and no faster requests, in two pairs |
| Skipping the hash lookups of probe entries for data frames (d2854c95) | Lookups stayed at 44% of the forwarding time. |
| Counter sweeps every 880 ms, since we guessed that one a second aliased with the traffic | No fewer route checks: four fifths came from surveys of healthy domains. |
| Plan steps of 250 ms once all plans are built | 5 to 20% fewer messages and no less CPU time, in two pairs of Medium |
| Higher compile thresholds for a domain's start-up code | Not built: such code is a quarter of what is compiled, for an estimated 7% of the start. |
| A small young generation until a replica leads | Not built: it would save an estimated 10 GiB in the lab only, and slow each failover. |

## One ordered hop

A signature takes 24 µs and its check 68 µs. A hop has three signatures, four checks and five messages in sequence, so with 0.1 ms for each
message its floor is 0.85 ms. A commit's floor is one `fdatasync` and two messages, also about 0.9 ms.

| Median, ms | 5 domains and 150 flows, 8 vCPUs | Full |
| --- | --- | --- |
| An input waits for a batch | 0.0 | 1.4 |
| Proposal to delivery | 1.5 | 2.0 |
| Execution | 0.3 | 1.3 |
| A request's negotiation: one or more round trips to its domains, each with one ordered hop | 6.8 | 18 |
| The parent's commit | 2.7 | 6.0 |
| A domain's commit | 2.9 | 6 to 8 |

Two hops and a commit therefore take 17 ms in the small network, and up to 44 ms at full size. The distance from the floor is mostly the eleven
changes of thread in a hop and the eight in a commit through Ratis, each of which waits 0.2 to 0.5 ms for a core.

## A second attempt: 6 cores and 32 GiB

The controllers used 15 to 21 cores and 49 to 56 GiB. Most runs below had a machine with 32 vCPUs that also ran builds, and on which the lab's switches fell seconds behind. Its CPU times
varied by a factor of two, so few changes have a gain of their own. Each figure is one run.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A domain's young generation of 32 MiB, not 128, and no idle collections | Proportional set size of the 120 replicas | 30 to 37 GiB | 18; their collections take 0.15 cores, and 0.5 to 0.75 in a storm |
| The parent's young generation of 1,600 MiB, not 2,500, and no pre-touch | The same, of four replicas | 18 GiB | 11.6 |
| A domain's warm-up has 4 cuts, not 30 (now 8), and BoringSSL checks certificates | CPU time of a replica's warm-up; start of the lab on the quiet machine | 8.6 s; 135 s | 3.4 s; 39 s, with a faster software switch too |
| The screen discounts the noise of a difference, and late answers | Checks of six healthy routes in 60 s, in the simulator with delays of up to 60 ms | 347 | 92, before the tolerance was widened again |
| At least 10 ms between batches, not 4 | The agreement's threads | 1.4 cores | 0.8 |
| The counts of a sweep are sorted by route before they are screened | The parents' workers | 0.51 cores | 0.38 |
| Scans of findings are paced by their size | Share of a parent's CPU time while domains failed over | 14% | not measured |
| Only a vertex cover of the switches sends loopback tokens, every 2 s; flows' meters are read every 3 s; no echo after a recent reply | Writes to a domain's 150 switches in a second, estimated | 230 | 90 |

| What failed | Result |
| --- | --- |
| `-Xms2g -Xmn1g` in the parent | Marking cycles and collections took 7.4 CPU-seconds of an unplanned cut. |
| Low compile thresholds only for the controller's packages | The domains' compilers took 1.6 cores of a planned cut, against 0.3, and as long as before in the start. |
| No warm-up at all | No loss was visible in two runs on a starved host, which proves little. They stay, since they once [halved](activation-speed.md) a planned cut's median. |
| Screening counters outside the order | Not built. Each replica would still receive and screen every count, so it saves only a signature and a share of a batch for each of about 200 reports a second. The cost was in the checks that false alarms started. |

**The goal of 6 cores is missed.** Before the last row of changes, the controllers used 10 cores in the seconds after the load, and 31 GiB:

| Threads | Cores | Wake-ups a second |
| --- | ---: | ---: |
| Domain leaders: I/O; controller | 2.2; 1.7 | 12,700; 8,300 |
| Raft, in all 120 replicas | 1.7 | 12,500 |
| Parents: agreement; I/O; controller; workers | 0.8; 0.8; 0.6; 0.4 | 3,000; 7,000; 1,000; 250 |
| Compilers, which still work off the load | 0.9 | |

A wake-up costs 100 to 200 µs, and a leader's profile is flat: writes to switches 15%, their replies 10%, legs' counters 8%, flows' meters 4%, table audits 3%.
Only fewer events would help: one write to a switch for all its periodic requests, fewer commits and messages for each change, or several domains in one JVM.

The 31 GiB are not a bound. Promoted garbage makes more of each heap resident until a full or mixed collection, up to 512 MiB for a domain replica and 4 GiB for a parent. No run was long enough to show that.

## What remained after the first attempt

In the last full run, 50 s after the load, with all plans built:

| Threads | Cores |
| --- | --- |
| Domains: I/O; controller; Raft | 2.9; 1.4; 1.4 |
| Parents: agreement; I/O; controller; analysis of counters; others | 1.5; 1.0; 0.9; 0.6; 0.4 |
| Switch host | 3.8 |

That is more than the 8.6 cores above, which were measured with fewer plans and an earlier loss detector. In the run before, reads of counters and probes were over half of
the messages. Reaching 2 cores would need detection that the parent does not order, fewer plans, and a log with fewer threads than Ratis has.

## Against 0.4.0

The fiber cut at full size on 32 vCPUs, with fb99d13a as this version. The table has the median and the range of three runs of each version, alternating. An independent checker found no violation in any.
The lab's judge failed only the slowest run of 0.4.0, which other tenants of the host slowed. The two versions' reroute times are within each other's noise.
The cut comes 5 s after the initial load, while 0.4.0 is still building its smaller plans, which this version omits.

| Measure | This version | 0.4.0 |
| --- | --- | --- |
| **Reroute p99,** ms | **314** (306 to 319) | 355 (296 to 502) |
| Reroute p50, ms | 280 (275 to 284) | 322 (259 to 460) |
| Reroute of the slowest flow, s | 12.2 (2.1 to 14.4) | 15.8 (2.8 to 17.5) |
| Outage p99 of flows whose standby survives, ms | 182 (83 to 183) | 285 (161 to 342) |
| Flows that fit, but are refused or pending after 2 s | 24 (4 to 135) | 206 (7 to 325) |
| Flows that lost their capacity to a lower priority | 418 (344 to 446) | 415 (358 to 426) |
| Initial load, s | 22.8 (21.1 to 23.0) | 20.9 (20.1 to 25.2) |
| Controllers' cores in the 3 s before the cut | 9.1 (9.0 to 10.6) | 19.0 (18.3 to 19.7) |
| Controllers' proportional set size, GiB | 32.8 (32.7 to 37.1) | 49.2 (48.9 to 53.3) |
