# A flow whose leg dropped every packet showed `degraded` and `forwarding`

**Found by** a model-made review of the [manual's contradictions](../manual-contradictions.md), and reproduced in the simulator.

**Cause.** A link's verdict said whether anything arrived, and a leg's did not.

**Fix.** A proven leg delivers nothing once 16 of its end's packets in a row are missing, and until that counter advances. The verdict's record has this, so it survives a failover.

**A regression of it,** found by a model-made tester: the access ports of one switch share a leg, so one dead port showed the flows to the others as `down`. A leg now delivers nothing only if all its ends' counters say so.

**Cost.** One stored field.

**What remains.** A dead leg that shares its end's counter with a working one stays `degraded`: the counter cannot tell whose packets arrive. So does one that also has an idle flow to another port. A working flow there [clears the leg](bug-port-loss-degrades-other-ports.md), and the dead port's flows are `down`.
The first case needs a counter for each leg at its last switch, which means a label and an entry there. That was not tried.

**Test.** `LegLossTest.flowIsDownOnlyWhileItsLegDropsAllItsPackets` and `outageAtOnePortShowsNoFlowToAnotherPortAsDown`. `flowOnADeadLegIsDownBesideAWorkingLegToItsPort` is expected to fail.
