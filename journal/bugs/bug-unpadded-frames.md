# Unpadded frames can overload a link (open)

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** A flow of priority 7 sent 42-byte frames at 87% of its bandwidth over a full link. Another flow's delay grew to over 4 s in 25 s.

**Cause.** The meters leave room for two labels on a 60-byte frame. A virtual interface does not pad shorter ones, which the labels lengthen by up to 19%, and an OpenFlow 1.3 meter
has no minimum or overhead for each packet. Ethernet itself carries no such frame.

| Option, none of them built | Why not |
| --- | --- |
| Meter at 42/50 | Every host would get 84% of its bandwidth, and those that follow the documented 87.9% would lose packets. |
| A packet meter for each access port | A host could spend one flow's packets on another's links. |
| A packet meter for each flow | Correct. An entry has only one meter, so it doubles the ingress entries and meters, and moves every flow's entry to another table during the upgrade. |

**Failed attempts.** [Open vSwitch cannot meter after a push](bug-meter-limits.md).

A second attempt was reverted. The [meters' counters](bug-metered-flow-shows-ok.md) gave the average frame length, and a flow whose unpadded frames exceeded its reservation in a 2 s reading
got the rate for 42-byte frames and a burst of 20 ms, for 60 s. The other flow's longest delay fell from 4.7 s to 0.68 and 0.76 s (1.3 and 1.6 s with the usual burst, which the modification refilled).
But a model-made tester showed on Open vSwitch that conforming flows then lost packets, even on an empty link. With 60-byte frames, none of these cases lost any.

| Traffic | Packets lost | Cause |
| --- | --- | --- |
| A steady 87% of the bandwidth, in 46-byte frames | 310 of 11,822 | The lower rate is below the documented 87.9%. |
| 75% in 50-byte frames, with a permitted burst every 6 s | 213 and 318 of 4,520 | The comparison ignored the burst, and the lower meter removed it. |
| Large frames after 5 s of unpadded excess and a fivefold increase of the bandwidth | 44 of 90, and 48 of 96 | The small burst outlasted the increase. |

The first case is inherent in any lower rate.

**Since [headroom](../headroom.md).** That covers virtual links. Two cases remain on a full Ethernet link at 60%: unpadded frames, which take twice their metered size, and a neighbour's flood on routes below 50 kbit/s, whose meters have up to 2 kbit/s for rounding and probes.
Neither was tried again. The ledgers could charge both, but would then refuse flows that fit by the documented rule, which is the sum of their `bandwidth_kbps`. A default of 50% would end the first case, at a sixth of every network's capacity, and leave the second below 8 kbit/s.

**Tests.** `QueueAndMeterTest.floodOfUnpaddedFramesStaysWithinItsShareOfAnEthernetLink` and `QueueAndMeterTest.floodOfASlowRouteStaysWithinItsShareOfAnEthernetLink` are expected to fail. `MeterChangeTest.unpaddedFramesWithinTheRateAreNotDropped` covers the first case of the table.
