# Changes of a route's rate hid its packet loss

**Found by** two model-made fault tests, on Open vSwitch.

**Symptom.** A boundary link lost 5 to 10%, while another flow of the route changed once a second. The flow stayed `ok` on that link.

**Cause.** Open vSwitch restarts a meter's counters at each modification, and the parent discards its evidence when a count falls. A blackhole could hide in the same
way. The software switch kept its counters, so no test saw it.

**Fix.** The leader reads the meter directly before and after each modification, and adds the first reading to all later counts if the second is lower. Packets between
that reading and the modification would look lost. So the count still restarts if the two readings are more than 1 ms apart on the switch's clock, if the switch caches its counters,
or in a large batch before the leader has seen that switch restart a counter. Tests can have the software switch restart its counters too.

**Rejected.** A second meter that is never modified: a packet may pass only two. The entry's own counter: it includes dropped packets, and Open vSwitch updates it late.

**Cost.** On a switch that restarts its counters, two reads for each modification, also in a reroute.

**Tests.** `CounterRestartTest`, `DetectionTest.rateChangesDoNotHideALinkThatLosesOnePacketIn`.
