# A region credited too little for a path that it had adopted from a meter

**Found by** the simulator's seeds, with three tiers and losses of disks made frequent.

**Symptom.** A region and a flow's source domain lost their disks while the flow's bandwidth was raised from 1,000 to 2,000 kbit/s. The flow stayed refused, although it fitted.

**Cause.** The domain read 999 kbit/s from the meter. The region rounded such an estimate up only to the present request, so it credited 999 for a path that reserved 1,000.

**Fix.** It also rounds up to the bandwidths in its parent's assignment, as a domain does. It has no cost.

**Test.** `RestoredParentTest.flowGrowsToItsLinkAfterItsRegionAndSourceLoseTheirDisks`.
