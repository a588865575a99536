# Loss detection that proves what it finds

The first detector read all counters in rounds, and assumed that a count was as new as its read. With counters that refresh once a
second it failed healthy routes. Its guards were global: a storm slowed the rounds, and losses in several places were taken for
overload, so one domain could hide another's. It ignored any loss below one packet in eight.
[`controller.parent.detection`](../controller/src/main/java/io/bulkhead/controller/parent/detection/package-info.java) describes what replaced it.

## The age of a counter

| Option | Verdict |
| --- | --- |
| Assume 2 s for every switch | Every blackhole then lasts more than 4 s, and a switch with 5 s breaks it again. |
| Infer the period from how often counts change | A count that lags by a constant 2 s changes at every read, and a blackhole freezes all counts of a port. |
| Use the meter's `duration` field | Nothing obliges a switch to cache it together with the counts. |
| Count marker frames of varying length in one more meter | Chosen. Each read gets its own date, for one packet-out. It also works on Open vSwitch. |

## Late or lost

A timeout cannot tell a stalled switch from a blackhole, and scaling it with the other domains' lag let a storm stretch it. Now a
probe follows the packets, and its arrival settles them at once. A blackhole that forwards probes thereby convicts itself sooner
than one that drops everything. Without a probe, the timeout runs only while the switches in question answer pings.

## Cost

Proof needs reads that follow each other closely, which is too dear for all routes. So sweeps only screen: the difference between two
counters is bounded on a healthy route, and a new maximum starts a check. At full size that allows one sweep a second. Two sentinel
routes for each domain keep the first sign of a blackhole at 200 ms. A liar that forwards just those waits for the sweep.

## Results

From the simulator, with 50 packets a second: the time until the flow has left.

| Fault | Before | After |
| --- | --- | --- |
| All data dropped, probes forwarded | 1.5 s | 0.5 s |
| 10% loss | more than 60 s | 1.3 s; 2.02 s on the worst of seven seeds |
| 1% loss | more than 60 s | 10 s |
| Total loss during another domain's storm | 6.7 s | 0.9 s |
| 10% loss during that storm | more than 60 s | 2.4 s |
| Reroute under a probe flood and a storm | more than 60 s | 1.2 s |
| No fault, counters 0.5 to 2 s old or slow connections | findings in 3 of 6 settings | none |
| All data dropped, counters 2 s old | | 7.2 s |

## Mistakes

- A check's own probe is in only one of the two counts that it separates, which loosened each bound by a packet. Correcting for it,
  and checking at every new maximum, took 1% loss from 28 s to 10 s.
- The first 100 ms of a total loss passed for steady loss, so a region did not exclude its blackhole. The two losses that make a loss
  steady must now be 150 ms apart.
- Exclusion first needed 32 lost packets. The flows left sooner than that, and took the evidence with them.
- A quarantined domain's failure reports were at first only checked by counters. In a `regions` run, three standby paths stayed on a
  cut link: they were idle, and a region cannot probe a route that starts outside it. Such a report now counts unless a probe refutes it.
- Test routes through an excluded domain would show its recovery without risking flows. They were not built: a liar knows that it has no
  other traffic, and would forward them.
- In a region, the top group's probes passed for data, so a blackhole that forwards probes seemed to deliver. Counter requests to a
  region now say how many probes each route has had.

## A carrier at full size

When `carrier-5` of `wolders` dropped all transit data, each of its 12,000 routes got a check with 25 reads a second, which stalled the parent.

| Option | Verdict |
| --- | --- |
| 512 checks at a time, first in, first out | One domain's 1,500 lossy routes delayed another route's repair by 6.3 s, and their own proofs took 8.7 s. |
| A quota for each link at which packets are missed | The first pair of counters to differ may lie behind the liar, so it could fill an honest link's quota. Not built. |
| Counters summed by link | The domains would still read every meter, and each new or removed route shifts the sums. Not built. |
| 256 active checks, and one for each set of domains; the others use the sweeps | Chosen. The two times above are below 1 s and 3 s. |

### Round trips

A survey began only after a sentinel's own check, and a check ran read, probe and read in sequence. Now the first sign starts the survey, and cycles overlap.
The table gives the time until no flow is in the blackhole, in the simulator, for one seed. The network is that of
`lab generate --domains 40 --switches 800 --flows 8000`. These changes were measured only together.

| Round trip | Fault | Before | After |
| ---: | --- | ---: | ---: |
| 20 ms | data dropped | 1.0 s | 0.7 s |
| 20 ms | probes dropped too | 1.2 s | 1.0 s |
| 300 ms | data dropped | not within 7 s | 3.0 s |
| 300 ms | data dropped, and a fiber cut | not within 7 s | 2.5 s |
| 300 ms | probes dropped too | 3.0 s | 2.5 s |

| Change | Its own gain |
| --- | --- |
| Checks go on during an activation | In the lab, an activation and its bookkeeping had suspended them for 1.6 s. |
| A slow route's difference must grow before it is checked | 200 flows in phase with the sweeps: 156 checks in 10 s, to 8 |
| A screen learns the size of its route's bursts | One route that sends 20 packets at once: 12 checks in 2 minutes, to at most 3 |
| A busy route is checked at its first new maximum | 10% loss in a storm: 2.03 s to less than 2 s |
| An excluded domain's routes are scanned once, not every 200 ms | That scan took 8% of the controller's thread. |
| A screen holds its observers' links, and lookups run in separate loops | Finding the observer took half of a sweep's analysis. The gain was not measured. |

### Deliveries that were not

One delivering witness blocks an exclusion, and four kinds of false delivery did so. The simulator showed only the first.

1. Probes from the previous measurement were still in flight, and counted as data.
2. A needless survey had run just before the fault, and its deliveries stayed for a second.
3. Checks from before the fault kept reporting the data that they had seen then. Restarting the survey, the first fix, did not help.
4. The fault reached three routes after their checks had begun.

Each time, the fallback then impaired all of the carrier's routes. Moving them made the round trip 300 ms and more, which delayed the proof further.

In successive single runs of the two scenarios with a fiber cut, the flows were out of the blackhole after 3.1, 7.3, 3.1, 4.1 and 2.0 s at p99.
Other changes also shortened the activation meanwhile. [Performance](../docs/performance.md) has the latest runs.

### No fault

`wolders` ran for 5 minutes on nine machines of 8 vCPUs. No route was found lossy or slow, and no bystander moved. The lab's options for delays work on one
machine only, so the network added the round trip, and the counters' age was set in the deployment's files.

| Condition | Checks started | Remark |
| --- | ---: | --- |
| Counters 2 s old | 8,033 | |
| 40 ms to the switches | 58,234 and 64,428 | Before bursts were learned. The first run failed 9 routes, probably new ones in the initial load, where domains missed deadlines. |
| Both, with all changes above | 5,515 | 13 routes failed, for a cause that was not traced. |

### Three tiers

A region that excluded a domain on its parent's accusation left that domain's routes in place, and its own survey took the parent's probes for data.
On `regions`, `fiber-cut-blackhole` now moves or refuses the transit flows in 2.3 to 2.7 s at p99, in three runs on one machine of 8 vCPUs.
The last flow is out of the blackhole after 1.3 to 1.7 s. In the simulator, a liar with false costs is left within 1 s. With true costs, and too few busy routes to
tell it from a neighbour, some flows stay for 2 to 7 s and more.

## The end of an outage

On real processes, flows kept `packet_loss` for over 60 s after an emptied switch was repaired. A sweep in the simulator over the switch, the duration of the outage and the packet rate found three causes.

| Cause | Before | Change | After |
| --- | --- | --- | --- |
| A route that delivered again needed 512 packets without loss, to rule out a loss of 1%. | 49 s at 10 packets a second | The first time, 32 are enough if a quarter of the packets were lost. | 4 s |
| A measurement ends when data arrives, so its last reading had a packet in flight, which cancels 512 others. | over 120 s at 2 packets a second | The best reading of the measurement counts. | under 10 s |
| A link's verdict lasted 60 s after any loss. | 62 s | The first verdict ends after three steady samples, if nothing arrived during the loss. | 9 to 14 s |

A steady loss, and a repeated outage, keep the long conditions. So does a flow of one packet a second whose data was dropped while the probes passed, since those make its loss look light.
The run on real processes was not repeated.
