# A flow whose leg dropped every packet showed `degraded` and `forwarding`

**Found by** a model-made review of the [manual's contradictions](../manual-contradictions.md), and reproduced in the simulator.

**Cause.** A link's verdict said whether anything arrived, and a leg's did not.

**Fix.** A proven leg delivers nothing once 16 of its end's packets in a row are missing, and until that counter advances. The verdict's record has this, so it survives a failover.

**Cost.** One stored field.

**What remains.** A dead leg that shares its end's counter with a working one stays `degraded`: the counter cannot tell whose packets arrive.

**Test.** `LegLossTest.flowIsDownOnlyWhileItsLegDropsAllItsPackets`.
