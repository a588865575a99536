# Unpadded frames can overload a link (partly fixed)

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** A flow of priority 7 sent 42-byte frames at 87% of its bandwidth over a full link. Another flow's delay grew to over 4 s in 25 s.

**Cause.** The meters leave room for two labels on a 60-byte frame. A virtual interface does not pad shorter ones, which the labels lengthen by up to 19%, and an OpenFlow 1.3 meter
has no minimum or overhead for each packet. Ethernet itself carries no such frame.

| Option, none of them built | Why not |
| --- | --- |
| Meter at 42/50 | Every host would get 84% of its bandwidth, and those that follow the documented 87.9% would lose packets. |
| A packet meter for each access port | A host could spend one flow's packets on another's links. |
| A packet meter for each flow | Correct. An entry has only one meter, so it doubles the ingress entries and meters, and moves every flow's entry to another table during the upgrade. |

**Fix.** The leader [reads the flows' meters](bug-metered-flow-shows-ok.md) every 2 s, and their counters give the average frame length. A flow whose unpadded frames exceed its reservation
gets the rate for 42-byte frames. In the tester's case, the other flow's longest delay fell from 4.7 s, and growing, to 0.68 and 0.76 s in two runs.

**Failed attempts.** [Open vSwitch cannot meter after a push](bug-meter-limits.md). With the lower rate but the usual burst, the modification refilled the bucket, and the delay was 1.3 and 1.6 s.

**Cost.** Such a flow's burst falls to 20 ms, so a flood in bunches of 100 ms passed only 42% of its bandwidth. A new leader restores the meter until its second reading.

**Still open.** The excess of up to 4.6% passes for up to 4.5 s. A hop's meter is never lowered, since that would drop the packets of the route's conforming flows, so a lying neighbour on a
virtual link keeps its excess.

**Tests.** `MeterChangeTest.floodOfUnpaddedFramesIsLimitedToReservationAfterOneReading`. `QueueAndMeterTest.floodOfUnpaddedFramesStaysWithinReservation` is expected to fail.
