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

## What remains

In the last full run, 50 s after the load, with all plans built:

| Threads | Cores |
| --- | --- |
| Domains: I/O; controller; Raft | 2.9; 1.4; 1.4 |
| Parents: agreement; I/O; controller; analysis of counters; others | 1.5; 1.0; 0.9; 0.6; 0.4 |
| Switch host | 3.8 |

That is more than the 8.6 cores above, which were measured with fewer plans and an earlier loss detector. In the run before, reads of counters and probes were over half of
the messages. Reaching 2 cores would need detection that the parent does not order, fewer plans, and a log with fewer threads than Ratis has.
