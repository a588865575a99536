# Loss detection that proves what it finds

The first detector read all counters in rounds, and assumed that a count was as new as its read. With counters that refresh once a
second it failed healthy routes. Its guards were global: a storm slowed the rounds, and losses in several places were taken for
overload, so one domain could hide another's. It ignored any loss below one packet in eight.
[Security](../docs/security.md#packet-counters) describes what replaced it.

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
