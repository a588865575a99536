# Shortages and slow machines, on many machines

**The questions,** written before the runs:

1. On one machine, `carrier-cut` and `blackhole` end with false refusals, and the four parent replicas' searches need all its cores. Is that the cause, or do the retries miss flows even with cores to spare?
2. Is an honest machine at a third of its speed still taken for a faulty one? One machine cannot show that, since every process is slow there.

Sixteen virtual machines of 8 vCPUs ran `wolders`, laid out as in [the runs before](where-the-time-goes.md#version-060-on-several-machines). The build was 0fdca3c7, with only the classes of each change replaced.

## A lost carrier

**The retries are too slow even with cores to spare.** From 2 s after the cut until the end of the run, a parent's machine was at 4.6 of its 8 cores: 2.4 to 3 in the helpers' searches, and 0.7 in the controller's thread.
The domains' machines used 2. So the searches of one replica set the pace, and more machines do not help. [Cheaper searches](shortages.md#searching-from-the-destination) did, in these runs, listed in the order of time:

| Searches | p99, s | Flows that fit and are refused or pending after 5 and 10 s, of a sample of 2,000 | False refusals: during the run; at its end | Disconnected inversions after 10 s |
| --- | ---: | --- | --- | ---: |
| Before | 8.1 | 1,933; 1,163 | 9,868; 0 | 2 |
| Cheaper | 6.5 | 1,710; 925 | 8,482; 0 | 0 |
| Before | 8.6 | 1,717; 1,640 | 10,486; **4** | 4 |
| Cheaper | 6.3 | 1,825; 1,122 | 8,968; 0 | 1 |
| Before | 7.9 | 1,938; 1,581 | 9,439; **1** | 1 |
| Cheaper | 6.9 | 1,841; 944 | 7,620; 0 | 2 |
| Cheaper, without plans | 7.2 | 1,751; 1,202 | 8,059; 0 | 1 |

The runs with false refusals at their end fail the independent checker, and the others pass it. **The goal of no late refusal after 5 s is still missed by far.**

**Wrong guess:** that the rebuilding of plans takes the retries' time. The last row refutes it.

One run of `busy-links-cut`, before the change, passed the checker: p99 6.6 s, 1,857 and 1,030 late flows, and 3,786 false refusals during the run.
The blackholes did not run, since the lab compromises only replicas on its own machine.

## Slow machines

A script stopped the named processes for 20 of every 30 ms, from about the initial load on. Each row is one run of `fiber-cut`. All passed the independent checker, so no unaffected flow moved, and the parent's log names no domain as slow or suspect.

| At a third of its speed | Plans | p99, s | False refusals during the run |
| --- | --- | ---: | ---: |
| One parent replica | yes | 0.29 | 0 |
| All replicas of one carrier | yes | 0.40 | 0 |
| The same | no | 1.80 | 0 |
| All switches | no | 3.54 | 7 |
| Nothing: the script missed the switches' processes | yes | 0.27 | 0 |

## The longer wait for grants

A repair now [waits for at least 750 ms](bugs/bug-short-grant-wait-inverts-priority.md) after its failure if a more urgent one may need its links. Alternating runs of `fiber-cut` without plans, with the cheaper searches, show no cost.
All passed the checker, and none had a false refusal during the run or a disconnected inversion.

| | p99, s | Late flows after 2 s; none is after 5 s | Inversions after 10 s |
| --- | --- | --- | --- |
| With the minimum | 1.78, 1.68, 1.71 | 62, 0, 14 | 212, 205, 182 |
| Without | 2.67, 1.76, 1.85 | 853, 156, 88 | 368, 73, 239 |

## Fewer cores on one machine

Single runs of 5c90b1bd on a machine with 32 idle vCPUs (AMD EPYC). The small network is that of `lab generate --domains 14 --switches 600 --flows 15000 --seed 5`.

| Run | Cores | Independent checker | p99, s | False refusals during the run | Late flows after 2, 5 and 10 s |
| --- | ---: | --- | ---: | ---: | --- |
| Small network, `fiber-cut` | 8 | passes | 0.45 | 0 | 0, 0, 0 |
| The same | 4 | passes | 4.1 | 45 | 52, 23, 0 |
| `fiber-cut` | 32 | passes | 0.43 | 0 | 458, 0, 0 |
| The same | 16 | passes | 9.8 | 908 | 943, 1,920, 1,189 |
| `carrier-cut` | 32 | passes | 9.2 | 10,032 | 1,019, 1,969, 1,551 |
| `covert-blackhole` | 32 | passes | | 9,900 | |
| `blackhole`, with 112 s of waiting for the host | 32 | **5 false refusals at the end** | | 9,454 | |
| `regions-large` `cut`, with 92 s of waiting | 32 | passes | 5.7 | not recorded | 1,083, 313, 1 |

On 16 cores the controllers use 14.5 before the cut, and the times are those of a cut without a plan. On one machine the lost carrier is no faster than the single run before the cheaper searches, which took 9.4 s.

## The fiber cut on one machine

3e66dc56 alternated with 0.5.0 on that machine, and then ran three times with plans. All nine runs passed the independent checker.

| | 0.5.0, no plans | 3e66dc56, no plans | 3e66dc56, with plans |
| --- | --- | --- | --- |
| Reroute p99, ms | 5,007; 4,150; 4,712 | 3,176; 3,809; 3,251 | 471; 394; 434 |
| False refusals of the lab's judge | 62; 35; 44 | 9; 34; 12 | 163; 0; 0 |
| Late flows after 2 s | 823; 1,093; 1,087 | 807; 737; 676 | 517; 423; 485 |
| Late flows after 5 s | 612; 0; 329 | 0 | 0 |
| Inversions after 10 s (disconnected) | 436 (29); 416 (21); 503 (10) | 504; 525; 447 (0) | 93 (0); 31 (1); 28 (0) |
| Waiting for the host, s | 21; 6; 29 | 2; 48; 6 | 25; 10; 24 |

Without plans, that is slower than the 2.7 to 3.1 s of [an earlier build](where-the-time-goes.md#version-060-on-one-machine) on another host. No run has shown whether the host is the cause, or the later fixes,
of which the omission of the parent's pauses from the wait for grants is the likeliest.

## Other cuts, at the end of version 0.6.0

Single runs of 8a2233ef on that kind of machine. *Wait* is the time for which its vCPUs waited for their host. The last two rows are of `regions-large`.

| Scenario | Wait, s | p99, s | Goal, s | Independent checker | False refusals during the run | Late flows after 2, 5 and 10 s | Inversions after 10 s (disconnected) |
| --- | ---: | ---: | ---: | --- | ---: | --- | --- |
| `fiber-cut-partial` | 165 | 4.0 | 2 | passes | 23 | 38, 0, 0 | 352 (0) |
| `fiber-cut-double` | 258 | 9.1; 12.0 | 2 | passes | 5,792 | 959, 1,916, 1,315 | 143 (14); 4 (4) |
| `busy-links-cut` | 76 | 8.8 | 2 | passes | 4,120 | 1,060, 1,941, 1,232 | 75 (1) |
| `carrier-cut` | 76 | 10.2 | 4 | **4 false refusals at the end** | 9,838 | 814, 1,830, 1,270 | 71 (1) |
| `blackhole` | 145 | | 4 | **4 false refusals at the end** | 10,517 | | |
| `fiber-cut-leader-pause` | 18 | 4.5 | 4 | passes | 708 | 949, 8, 0 | 416 (0) |
| `fiber-cut-leader-kill` | 151 | 5.7 | 4 | passes | 56 | 62, 1,901, 0 | 353 (0) |
| `fiber-cut-parent-down` | 60 | 20.5, or 17.5 from the restart | 8 | passes | 118 | 0, 39, 39 | 0 |
| `cut` | 1 | 4.4 | 4 | passes | not recorded | 1,177, 59, 0 | 34 (0) |
| `cut-compromised` | 40 | 13.3 | | passes | not recorded | 1,389, 1,874, 655 | 0 |

**Every goal is missed,** and the cuts of `wolders` are slower than [the earlier single runs](where-the-time-goes.md#other-cuts-with-the-wider-window), mostly on a busier host. No alternating run has shown how much of that is the code's.
