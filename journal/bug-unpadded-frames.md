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

**Test.** `QueueAndMeterTest.floodOfUnpaddedFramesStaysWithinReservation`, which is expected to fail.
