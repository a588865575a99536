# The parent in a reroute storm

All runs are `wolders` on one 32-vCPU virtual machine, which scales like about 20 cores and was doing other work too. Each row is a
single run, so small differences mean nothing. `reroute-speed.md` has the alternating runs on a quiet machine.

## From never to 2.5 s

| Change (cumulative) | Reroute p99 | What the run showed |
| --- | ---: | --- |
| First run | did not converge | 36 of 40 honest domains became suspect, and 9,192 flows ended refused. |
| Losses must be overdue; deadlines follow common congestion; C1 only in domains | 12.1 s | 12,000 false refusals, because slow switches were taken for unavailable ones. |
| Huge pages, with changes in the switch and the search | 5.1 s | |
| A window of 65,536 updates, and 8 ms between busy steps | did not converge | The same false refusals, worse. |
| A slow switch is not unavailable; cheaper OpenFlow codec; counters analyzed on a worker | 3.0 s | |
| Group commit in domains; the parent at a higher priority and on C1 | 2.5 s | About 55 CPU-seconds in all, with no part above a quarter. |

The changes in a row landed together, so their separate gains are not known.

## Overload made the defences into the failure

The first loss detector trusted a 50 ms guard between counter rounds. A saturated switch host delayed packets by more, so routes
"lost" packets, were rerouted, and added load. Three changes ended that:

- A packet must be missing for three rounds, unless the domain is already distrusted. If what was missing arrives, it was late.
- Every deadline grows by four times the median child's lag. A minority of liars cannot move a median.
- A route's entries outlive its reservation by a second. Three packets had been delayed past the 100 ms drain, and met no rule.

Comparing only neighbouring counters was also wrong: a liar could void every comparison around itself by resetting or withholding its
counter. All pairs are compared now.

## A wrong guess: bandwidth advertisements

With one carrier removed from `wolders`, 2,371 flows used all 40 rounds of their negotiation (simulator, one thread). The guess was that
each flow was finding the same full interior links again. Domains were made to advertise the widest leg between each two ports. After
400 ms of virtual time that gave 63,745 rounds against 62,285 without: no gain. It was not kept.

A trace of the long negotiations showed that no domain was ever asked. Thousands of searches read one copy of the boundary residuals, all
chose the last room on a link, and all but one were turned away, 40 times over. Searches now subtract their choice from a shared advisory
array, and the controller's thread still admits. No negotiation reached the limit after that. The bandwidth
advertisements were tried once more on top of this, and again gained nothing (60,280 rounds against 60,456).

## Retries that blocked each other

One `fiber-cut` run ended with two false refusals. About 1,500 refused flows were being retried all the time, and the holds of those that
would fail elsewhere kept the last capacity from the two that could use it. That is an inference: the holds were not recorded. A retry is now
a trial that holds nothing. This exposed a missing wake-up in 7 of 1,500 simulator seeds, which the retries' own releases had hidden.

## Retries of every refused flow

[Refusals](refusals.md) continues this.

Retrying a flow that lacks capacity costs about 0.7 ms when the network is saturated, and any freed capacity anywhere makes every such flow
eligible. With 7,500 of them, one sweep takes about 8 CPU-seconds. Waking only the flows that a freed link can help needs waiting lists
inside the domains.

That is why `covert-blackhole` on `wolders` does not pass. Avoiding the carrier leaves about 7,000 flows without capacity, the parent retries
about 12,000 rounds a second, and a sweep takes longer than the 2 s in which freed capacity must be used. Single runs:

| Change (cumulative) | False refusals at the end | Pending at the end | Flows attracted |
| --- | ---: | ---: | ---: |
| Retries in one queue with first attempts | 3,409 | 4,263 | 16 |
| Trials, behind first attempts, 1,024 at a time | 6,790 | 459 | 20 |
| 256 at a time, 16 workers, and C2 in the parent | 183 | 0 | 32 |
| 640 at a time, and no new transit through a suspect | 84 | 4 | 6 |

A suspect was at first only a last resort. Flows with no other path were then installed through a known blackhole, and reported as installed
until they lost packets. One liar cannot make another domain suspect, so a suspect now gets no new transit. The price is that two colluding
domains can have new flows through an honest one refused.
