# Independent checks of the rebuilt update engine

A model that wrote none of the code repeated the [fault tests](fault-tests.md) on virtual machines, with 8 domains and 1,500 flows.

## A restart that never ended

With 218,000 flows on one 8-core machine, a restart had taken 119 s, because sessions timed out after 5 s while the parent worked through the Hellos.

| Attempt | Until the API reports every domain up |
| --- | --- |
| Double the timeout; reset it as soon as the parent has executed all of a session's inputs | not within 460 s |
| Reset it only after 40 s of progress, and keep changes of health out of the flows' histories | 63 s; 54 s on the disks of the first attempt |

The first guess, that Hellos were the cost, was wrong. Of 14 stack samples, 8 were in `FlowHistories`. Each lost session made its domain's flows
`unknown` and then `ok`, and both changes rewrote each flow's history, although an entry does not show health. They also displaced real entries.
The two changes were measured only together, with contingency plans on. A change of health still rewrites the flow's record.

## Soaks

| Seed, 30 minutes | Plan budget | Lab's judge | Independent checker | Parent's resident MiB, minutes 10 and 30 | Domains' | Parent's disk MiB | Domains' |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 0 | 3 false `path_incomplete` | pass | 3,042; 3,120 | 4,584; 4,643 | 21; 25 | 7; 7 |
| 22 | 4 | pass | pass | 3,259; 3,329 | 4,666; 4,894 | 27; 33 | 11; 10 |
| 24 | 3 | pass | pass | 3,740; 4,676 | 4,829; 5,067 | 24; 30 | 10; 10 |

With plans, resident memory had not levelled off. Class histograms and native memory tracking showed no leak. In a run of 27 minutes with pauses
in place of kills, a parent's live heap stayed at 50 to 60 MiB and a domain's at 18 to 24. A parent replica without forced collections meanwhile grew by 12 MiB a minute,
from 755 to 1,031 MiB. The lab does not pre-touch a small network's heaps, and garbage filled the old generations, which were never collected.
Deployed heaps are pre-touched. Of the live data, the stored replies grew for their 15 minutes, and the store for about as long.

| Option | Verdict |
| --- | --- |
| Pre-touch the soak's heaps | Flat from the start, but it would hide any leak smaller than the heap. |
| Force collections with `jcmd` | Not tried in the lab: attaching to a paused or starting process is unsafe. |
| Collect old generations early, in soaks only | Chosen. A parent stops at about 920 MiB. [The fault tests](fault-tests.md#growth-in-a-soak-of-030) has the run. |

In seed 21 a rebooted switch got a flow's standby and active entries back in the same microsecond. The judge looked up when the path was last complete,
found the second line, and took the first for a new break. The first fix, to skip repeated states, rested on a wrong diagnosis and was replaced.
The same evidence now passes.

## Review of relaxed checks

| Relaxation | Verdict |
| --- | --- |
| `deleted` beside any incomplete path | Too wide. Narrowed to packets that are dropped in the source domain; a later seed showed that the next domain's entry must count too. |
| `degraded` for any cause, if the path had ever failed | Too wide. Narrowed to packet loss and a failed standby. |
| A flow with any health finding may move | Not needed; removed. |
| Any flow that is not installed may hold hidden capacity | Two falsely refused flows excused each other. Narrowed to flows that need a liar. |
| A report stays current for 0.9 s; clocks that stop during faults; paths that diverge inside a liar | Sound. |
| The judge ignores a later state of the same microsecond | Sound: it only keeps a path that was whole for no time from counting as repaired. |
| A standby swap lacks one entry for one message | Sound: only until the next table change, and packets are still checked. |
| Reoptimization moves two pinned flows, not three | Sound. The link now stays cut, so the third has no diverse pair. Expecting three fails. |
| 10% loss in a storm may take 3 s | Wrong: 980 ms without the storm, and 2,185 with it. The limit is 2 s again. |

The four narrower checks added no failure in 45,000 seeds.

Of 20 parts of fixes that were disabled one at a time, seven failed none of the tests that were run for them: the two byte bounds of the input pool, the field limit between
replicas, the backlog's overload signal, two kinds of peer fault, and, in the simulator only, the generation of a restore. Each now fails a test.

## The test suite's time

`.ci/run` took 1,130 s on 32 cores, since each module ran one test at a time. With 8 JVMs for each module, and 4 threads in the slowest classes, the modules before
`cli` took 447 s and `cli` 133 s, in separate runs under a load average of about 100 from other work. The chain of dependent modules sets that time.

The first parallel run failed three tests. A test's deployment takes 67 consecutive ports and locked a block of 64, which had never mattered alone.

## Separate machines

Eight machines: one for the switches, gateways and client, four for the parent, and three for the domains. The client created or deleted 40 flows a second.

| Faults | Acknowledged | Lost | Slowest acknowledgement |
| --- | --- | --- | --- |
| Partition of each machine; a split of the parent; power loss of each, of all four, of all three, and of all seven | 18,000 | 0 | 13.0 s |
| One-way partitions of the domains' machines; the parent split for 42 s | 12,000 | 0 | 47.3 s |
| With plans: partial partitions; power loss of each, of all four, and of all three | 18,000 | 0 | 9.7 s |

## Upgrade from 0.2.0

The release's processes were stopped under traffic, and the new ones started on their directories: after SIGTERM, after SIGKILL, and from the
release's backups of every group. The changelog's two commands and another restart followed. Each time all 1,500 flows kept their revision,
state and paths, and no installed flow lost a packet. The switches were software switches. `UpgradeIT` repeats this on an archive of a small deployment.

The release's rule meters start at ID 1,024. The new fixed meters reach that only on a switch with 341 boundary ports, which was not tested.

## Repeated after the changes to the agreement and the handover

One build shortly before 6e3887ef, with 1,500 flows.

| Check | Result |
| --- | --- |
| 5 million offered changes a minute, twice | No repeated effect, deposition or `OutOfMemoryError` |
| A domain's leader loses only its switches, or only the parent, between real machines | 51 elections in 0.70 to 1.24 s. With the controller's build, two took 1.63 and 1.84 s. |
| Partitions and power loss on eight machines | 0 of 12,299 acknowledged requests lost |

The judge failed the last two runs for one flow: the generated load repeated the match of an existing flow. They were not repeated.
