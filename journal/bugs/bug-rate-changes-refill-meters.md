# Each change of a rate refilled the meter

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** While an operator changed other flows of a route five times a second, a neighbour sent 1,600 to 1,900 kbit/s through a reservation of 700, and a
local flow of the honest domain lost 68%. A host could do the same at its ingress meter.

**Cause.** Open vSwitch starts a modified meter with a full bucket. The software switch kept the tokens, so no test saw it.

**Fix.** The software switch refills too. The driver reads a meter's counters before and after each modification, and keeps the bucket that the switch should
have (`RateMeter`). Once that overflows, the meter gets half its rate and a small burst, and ignores changes, until the excess is repaid. A conforming sender never
overflows it.

**Rejected.** Lowering a meter late: its capacity could not be reused meanwhile. A small burst after every change: conforming bursts would be lost. Two meters in
series: whichever is refilled last passes its burst through the other, full one.

**Cost.** Two small requests for each modification; a batch of more than 16 skips them for a meter's first four. A flooding sender gains about three bursts before it
repays them: in the tester's case, a 1 Mbit/s link with 70% reserved for the flood, the local flow lost nothing, but waited up to 5 s (1.8 s without changes). A new leader forgets the excess.

**Test.** `MeterChangeTest`.

## The throttle hit honest routes

**Found by** a model-made tester, on Open vSwitch, after the fix above.

**Symptom.** Ten flows of a route were deleted and created again every 2 s while their host kept sending. The next domain halved the hop's meter, and a conforming flow
on the route lost 75 of 122 packets.

**Cause.** Each new flow starts with a full bucket, which counted as excess at the hop.

**Fix.** An increase of a hop's burst is a credit against the excess. It is limited to one burst, so a neighbour cannot save it up.

**Cost.** A flooding neighbour gains what the new flows could have sent.

**Test.** `MeterChangeTest.burstsOfNewFlowsThrottleNoHop`.
