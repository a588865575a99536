# A pinned flow did not return to its repaired path

**Found by** two model-made testers, on real processes: after an upgrade from 0.2.0, and with regions.

**Symptom.** A pinned flow whose leg was not the shortest stayed `refused` after a cut and its repair.

**Cause.** The parent accepts only the lost legs, and a child that does not know their links offers its best ones. A domain recorded a pinned leg only
when it offered it, so it had no record after an upgrade or a loss of disks. A region had no such records, and did not tell its domains that a
flow is pinned.

**Fix.** A region logs the legs that it gives to pinned flows, confines a restoration to their links, and passes their parts to its domains.
The inspection that follows every new session marks the legs of pinned flows, and each child records those. A domain records the paths of its own
pinned flows whenever it restores, adopts or changes one.

**Limit.** A path that is already lost at the upgrade or the loss of disks, or that fails in the 2 s before the inspection, is in no record. It
returns only if it is the best one. The parent knows only a hash of its links.

**Cost.** A new table in a region's store, of at most 32,768 legs.

**Tests.** `PinnedFlowTest.flowsReturnToTheirPathsInRegions` and `flowReturnsAfterAChildHasLostItsRecordsOfPinnedLegs`.

## With one path that the region had restored

**Found by** `PinnedFlowTest.flowsReturnAcrossRegions`, which failed in the build.

**Symptom.** A pinned, diverse flow inside one region had a path through another region. It never regained that path once its region had restored the other one.

**Cause.** The top group names the surviving path by the ID that the region has reported for it. The region took that ID for a first leg and passed it to
the source domain, which has no such leg and offered nothing.

**Fix.** The region looks the ID up among the flow's paths, and keeps the new legs disjoint from that path. It has no cost.
