# Conforming flows lost packets at meters

**Found by** a model-made tester, on Open vSwitch, with no fault.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 24 flows that burst together lost 49%. | A hop's extra burst was capped at 256 kbit, whatever its flows. | The parent sums its flows' rates and bursts, and sends them with the hop. Regions log and relay them. |
| A constant flow lost 4% after waiting 0.4 s in a queue. | The hop's burst allowed for 0.2 s. | It holds what the flows send during the delay of their class. |
| Flows of 2 to 17 kbit/s lost 4 to 33%. | The rate was rounded down twice. | It is rounded up once. |
| 100 traces cost a flow 10%. | Probes share the hop's meter, which had no room for them. | A hop has 1 kbit/s and a burst of 32 for probes. Traces of one route share probes, and take half of that rate. |
| A permitted burst lost 27 to 43% before any meter. | The documented setup left the kernel's receive buffer, which only the lab enlarged. | The setup raises it. |

`QueueModel` now derives the meters, the queues' size and the drain time from one delay for each class.

**The choice of the delays.** Strict priority bounds no delay: a class waits for the bursts above it, divided by the capacity that they leave. A hop's burst must
hold that backlog, but a lying neighbour can send the same burst at will, and so delay its class by as long. OpenFlow has no shaper that would separate the two.
So the delays (0.5, 1.5 and 3 s) grow as the priority falls, and the manual states the loads at which they hold.

**The full `bandwidth_kbps`.** A host still gets 225/256 of it. Flows may reserve all of a link, and two labels lengthen a 60-byte frame by 8 bytes, so such a link
cannot carry every host's full rate. One of three things must give:

| Option | Result |
| --- | --- |
| Reserve 68/60 of each request | Refuses flows that fit by the documented rule, and leaves upgraded links 13% overbooked. |
| Meter at the full rate, and reserve as before | A neighbour can overload a full link by 13%, at the cost of other domains' flows. |
| Meter after the push | [Open vSwitch still meters first](bug-meter-limits.md). It would also take a second entry for each flow, and still not pass the full rate. |

**Cost.** A flood of 60-byte frames can exceed a reservation by about 1 kbit/s for each flow and 2 kbit/s for each route. A neighbour's burst can delay its class
by up to that class's delay, and queues must hold 5.5 s instead of 1.1 s. `Hop` and `InheritedRouteRecord` have two more fields; records without them get an estimate.

**Tests.** `ConformingTrafficTest`; `QueueAndMeterTest.slowFlowPassesItsDocumentedRateBesideProbes` and `hopPassesBacklogOfItsClassAtOnce`.
