# The lab on many machines

The goal was to run the customer's network with every switch as a process, and ten times that network, on real machines, with
evidence that the same checks accept. The machines were virtual, with 4 or 8 vCPUs and 4 GiB for each. Their traffic passed through
a user-space tunnel that used their own cores, and some lost a quarter of their CPU time to other tenants. The budget was 560
core-hours, which is about an hour of 105 such machines, so most cases ran once. [Scaling](../docs/scaling.md) has the final figures.

## One clock

The checks allow 50 ms between files, but nothing between the lines of `paths.jsonl`, and a path spans machines. If the ingress
machine's clock is behind a transit machine's by more than the time from prepare to commit, a correct update shows as a blackhole.

| Option | Verdict |
| --- | --- |
| The machines' own wall clocks | They agreed within tens of milliseconds, more than that time. |
| One offset, measured at the start | An assumed drift of 100 ppm is 40 ms in a run of 400 s. |
| Local times, mapped afterwards | It works for table changes. But a packet is stamped on one machine and recorded on another, and a cut must happen everywhere at one instant, so the machines need the common clock during the run anyway. |
| Follow the first machine continuously | Chosen. One follower for each machine writes the offset into a mapped file, so 75 processes need no probes of their own. |

The bound was 1.3 to 2.2 ms, storms included, on 3 to 105 machines, and 3.8 ms in one run at 400 domains. No violation was traced to the clocks.

## A late packet is not a clock error

A run with 120 domains failed: 23 packets that were sent 51 ms before the cut were lost at the cut link. The clocks were right.
The packets had spent over 50 ms in tunnels on their 20 to 30 links. A larger tolerance would have hidden that, and real losses too.
Inside one thread a frame already kept its emulated time; now it keeps it across tunnels, and meets each link as it was then.

That does not extend to tables. A frame that is later than the removal of its broken route finds no rule. See below.

## 6,000 processes

| Try | Result | Cause | Change |
| --- | --- | --- | --- |
| 1 | Never ready. One machine dropped 200,000 datagrams a second, with no traffic. | Hellos for a neighbour that had not started filled the window with 1,000 tiny datagrams, and go-back-N repeated them all every 400 ms. That kept the slowest machine slow. | The window counts datagrams (32), so the backlog is packed into few. |
| 2 | 12,199 routes were failed for loss; the run never settled. | Median CPU use was 64%, and the machines with carriers were saturated. A wake-up of a cold JVM costs a few hundred microseconds, and an idle switch had about 160 a second. | Hellos, acknowledgements and traffic share their instants; machines get equal numbers of links. On 120 switches the CPU use fell from 9.4 to 4.3 cores (on other machines, and not measured one by one). |
| 3 | 3,005 violations, all but 82 before time 0. | Starting the traffic took 35 s, and domains were accused of loss one after another in file order. The lab sent 128 commands at once to consecutive switches, which share a machine, and each parsed its first such command. | Commands go out in shuffled order. |
| 4 | p99 2,189 ms; 3,133 violations. | Only one domain was accused. But 61 routes were failed as lossy, and routes were removed throughout the run. Late packets are the likely cause; it was not confirmed. This try also halved the traffic's bursts, to 100 ms. | None: the budget was spent. The next step is fewer than 75 processes on 4 cores. |

The second diagnosis was half wrong: the accusations of try 2 also began while the traffic was being started. The logs showed it
then, but saturation looked like enough of an explanation, and that cost a run. The controllers were right both times:
packets that a neighbour counts and that are over 600 ms late are lost, as far as they can tell.

One more run was lost to machines that had two different copies of a lab. The first machine took the rejection of its token for a
machine that had not started, and waited. It now fails at once.

## Ten times the size

Scaling the generator's one area to 400 domains would send 800,000 flows to ten control centers, and a cut of 25 domains would not
be independent of nine others. So the workload is ten areas, each like the customer's, with 5% of the flows to control centers
crossing into a neighbour. Generating it takes 8 minutes on 8 cores.

The first run at 400 domains, with two tiers and a parent on Raft, passed without a change to any controller. The limits were the lab's:

| Limit | Before | After |
| --- | --- | --- |
| Asking 1,203 replicas one by one whether they are ready | about 60 s | 4 s, concurrently |
| Saving their metrics one by one, with the recordings | 93 s | 8 s |
| The independent checker on 1.4 GB of evidence | 7 minutes with 8 workers | With ten cuts it ran out of 32 GiB, and needed fewer workers |

A first replica tends to win its group's first election, and the host list gave all of them the same machine. With the leaders of six
regions on 8 cores, a load of 360,000 flows missed deadlines, cost one region its term, and then kept changing states for 60 s until
the lab gave up. With two on each machine it loaded in 25 s. First replicas are now spread. Why the overloaded network did not settle
was not found.

## All runs

Reroute p99 after one cut of about 42,000 flows. Rows of different blocks had different machines, and are not comparable.

| Machines | Domains | Tiers | Parent | p99 | Initial load | Checker |
| --- | ---: | ---: | --- | ---: | ---: | --- |
| 11 of 8 cores | 40 | 2 | Raft | 1,720 and 1,732 ms | 12.6 and 11.5 s | pass |
| 99, most of 4 cores | 400 | 2 | Raft | 3,104 ms | 106 s | pass |
| 15 or 18 of 8 cores, with a profiler | 40 | 2 | agreement | 2,116 ms | 15 s | pass |
| | 40 | 3 | agreement | 4,840 ms | 19 s | pass |
| | 120 | 2 | agreement | 2,875 ms | 44 s | pass |
| | 120 | 3 | agreement | (7,415 ms) | 47 s | the late packets |
| 85 to 105, most of 4 cores | 40 | 2 | agreement | 2,728 ms | 24 s | pass |
| | 40 | 3 | agreement | 2,240 ms | 15 s | pass |
| | 40, a process for each switch | 2 | agreement | (2,189 ms) | 19 s | try 4 |
| | 400 | 2 | agreement | 5,574 ms | 265 s | pass |
| | 400 | 3 | agreement | (3,191 ms) | 98 s | not completed; the lab's judge fails it |

In the third block, with three tiers, the top group was idle and the regions' workers were saturated. Half of their time went to the rows of corrections, and
the optimizing compiler ran during the storm. Both were improved before the last block.

## Open problems of three tiers at 400 domains

- **Latency audits fail routes in an honest network.** The twelve regions that were examined counted 68 to 319 slow routes each, and
  accused domains of it. A probe crosses real tunnels, whose delay the claimed latency does not include, and twenty regions audit twenty
  times as many routes as one parent. That is the likely cause; the probes' delays were not recorded.
- **A slow route is removed before its replacement exists**, like a lossy one, although it still delivers. One such flow had no path
  for 190 ms.
- **Regions refuse more.** 25,912 flows at the initial load, against 10,236 with two tiers; at 40 domains 2,694 against 1,051.
- **The first replica of the parent stopped executing** after the nine cuts, with over 512 MiB of batches waiting for its controller.
  Its share in the p99 of 66 s is unknown.
- The lab read changed flows again one by one after its final listing, for minutes. The gateways were killed to end the run, so the
  final states may be stale. It now reads them concurrently.

## Not had

- **1,000 machines.** Even with one core each, starting them and one run would have cost about 250 core-hours. The largest run had 105 machines and 6,126 processes.
- **10 ms between sites, with the parent leader's power lost at the cut.** It was the last run, and a machine of the parent failed
  while it started.
- **Ten cuts at once.** Nine came 12 s after the first.
- **Repetitions.** A run at 400 domains cost 65 core-hours. For the same reason its one cut and its nine further cuts share a run.
- **400 domains in 10 regions**, one for each area, where few flows cross a region's border. That is where regions should win.
