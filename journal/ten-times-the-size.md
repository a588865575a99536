# Ten times the size

No version since 0.2.0 had run above 48 domains. The aim was 400 domains, 60,000 switches and 1.2 million flows on one machine, with a cut whose cost follows its flows.
[Scaling](../docs/scaling.md) has the table. All figures are single runs on 2 to 4 cores of a busy host: the same load of 120 domains took 189 and 347 CPU-seconds, with every tier slower alike.
So shares of a profile, and runs side by side, say more than the times do.

## What stopped the run from starting

| Limit | How it showed | Change |
| --- | --- | --- |
| A JSON file had at most 64 MiB. | The `network.json` of 400 domains has 77 MiB, so no command could read it. | 256 MiB |
| The simulator's checkers visit every flow at each table change. | By reading | `lab scale` checks the tables before and after the cut. It finds no fault that begins and ends in between. |
| The generator | 8 to over 20 minutes | Below |

| Generator, each step with those above it | 120 domains, CPU s | 400 domains, CPU s |
| --- | ---: | ---: |
| Before | 554 | |
| A destination's tree grows on demand, a backward search detects a cut-off destination, and an index finds a link's flows | 164 | |
| Switches are queued by lower bounds, and only SRLG-diverse flows are placed twice | | 465 |
| A control center's flows to the field share its tree | | 167, in 83 s on 4 cores; 317, in 193 s, on a saturated host |

The third step rested on a wrong guess: that short flows grew the trees. The profile by caller showed that the first search of a flow did, for the 13% that run from a hub to the field.
Searching those backward breaks ties differently (41,689 affected flows instead of 41,688), so it applies only above 10,000 switches. The default workload is the same, byte for byte.

## Scans, labels and caps

- A silent, quarantined or blackholing child, a child's findings and a region's Hello each scanned all routes. They now read the routes of the child's links. An inspection visits only the sources of those routes.
  An audit sorts one source's routes at a time. None of these is on the path of a cut, and their gain was not measured.
- Still linear: a region's scan of its own flows every 500 ms, a Hello's scan of dormant routes, the scan for a drain in a region, the choice of plans, and a restart.
- **Labels.** 400 domains need 426,086 routes. A group could use half of its labels, and may now use seven eighths. Two faults came out of counting them: inherited routes counted against a region's labels,
  and the labels of unknown hops counted against nothing, so a region could search forever for a free one. Labels for each domain would lift the limit, but a label identifies a route in the log, in probes and in every detector. That was not built.
- **Caps.** The 65,536 active updates now grow with the number of domains. No run has reached either value. The window of 8,000 requests stays: it allowed 46,000 flows a virtual second, and the parent needs over 0.1 ms for each.
- **Sweeps.** Screening one sweep of 426,086 routes took 2.1 CPU-seconds, on one worker, and a sweep began every second. Real processes would have queued counters without bound. A sweep now waits for a worker that is a second behind.

## The cut: distance tables of limited reach, which failed

A search needs the distances from every link to each port of its goal, and a cut discards them. They took 28% of the parent's time for the cut at 120 domains, and 54% at 400.
Commit ef4f46ee computed them only for the 2,048 nearest links, doubled that until the flow's other end was covered, and filled a search's estimates one domain at a time.

| The allocator alone, side by side, CPU s | Complete tables | Limited reach |
| --- | ---: | ---: |
| Cut in `wolders` | 5.4 | 4.7 |
| Load of the 123,224 flows of one area, in 400 domains | 24.3 | 22.8 |
| Their cut | 10.2 | 10.7 |

Both took the same rounds and refused the same number of flows. The likely reason for no gain: 5% of the flows cross into a neighbouring area, and their ends make nearly each of its domains a distant goal. Commit 88a7a7e6 removed it.
Two ideas remain. Such a flow could search only toward its hub, whose tables exist. Or tables could outlive a cut as lower bounds, since a cut only raises costs.

## Three tiers

At 120 domains in 6 regions, the regions and the top group took 74 CPU-seconds in the 3 s after the cut. A single parent took 12 to 16, on a host that was at most 2.5 times as fast.
The virtual p99 was 2,500 ms against 800, and the measurement ends at 3 s. The cause was not profiled, and the run preceded later changes to regions. 400 domains were not run: they need about 20 GiB and over an hour.

## 1,000 hosts

| Part | Finding |
| --- | --- |
| `lab init`, 400 domains on 1,000 hosts | 254 s, two thirds of it for writing and syncing 17,880 files one by one. In parallel it took 21 s, but on a quieter host. Placement was cubic in hosts and groups, and the clock logs were read one by one. |
| Commands and clocks, with 1,000 hosts as threads of one process | A command to all took 0.3 s (4.7 s the first time), and collecting their clock logs 1.3 s. The clock server used 0.14 cores. The error bound was 1.0 ms at the median, and 2.4 ms at most. |
| 42 hosts as processes, on 4 cores of a saturated host | They started, kept their clocks within 0.23 ms, and delivered their evidence. The run **failed** the judge: the reroute p99 was 9.5 s, and one flow that fit was refused 9 s after the cut. It was not repeated. Each host costs three JVMs, so 1,000 did not fit. |

## The next limit, and a hundred times the size

**The next limit is the distance tables:** about 15,000 directed links give 60 KB for each table and up to 900 MB for each view, and a cut needs the tables of every goal that it touches.
These are extrapolations to 4,000 domains and 12 million flows, with two tiers:

| Resource | 400 domains | 4,000 domains | Ends at about |
| --- | --- | --- | --- |
| Tables for one cut | 5 CPU-seconds for the allocator alone | 50 | 1,000 domains, for 2 s on 8 cores |
| Tables for all goals | 0.9 GB | 90 GB | 1,500 domains |
| Routes | 426,086 | 4.3 million | 850 domains (917,490 labels) |
| The inventory that a gateway gets in one message | 11 MB | 110 MB | 1,200 domains (32 MiB) |
| `network.json` | 77 MiB | 770 MiB | 1,300 domains (256 MiB) |
| One sweep of counters | 2 s | 20 s | |
| The parent's heap | 18 GiB | 170 GiB | |

So a hundred times the size needs regions, which divide the tables, the labels and the sweeps. It also needs a top group that no longer stores every request and endpoint, which regions do not divide.
