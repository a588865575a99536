# A move dropped packets that were still on the old path

**Found by** a model-made tester (queues) and a model-made review (long paths).

**Symptom.** Ten drains lost 45 packets of a flow that waited up to 0.45 s in a queue. A path with more than 100 ms of latency had the same fault.

**Cause.** 100 ms after a move, the old hops' meters fell to 1 kbit/s with a burst of one frame. Their entries went 1 s later, and a leg's segments after 1.5 s.

**Fix.** The queued packets need tokens, but no rate. So a hop's rate still falls after 100 ms, and its burst stays for the drain time of `QueueModel`, 4 s; a new leader
keeps the bursts that it finds. Unused hops and legs stay as long. A path or leg with a high latency waits that out first.

**Rejected.** Holding the reservation for 4 s: flows that need the capacity after a cut would wait or be refused.

**Cost.** Old entries occupy the tables for 4 s, and a lowered hop takes a second modification. At most 10 s of latency count [beyond the first leg](bug-long-first-leg-drain.md), so that a false claim holds no capacity for
long. A new parent leader does not know the latency of the paths that its predecessor was draining, and allows them only the 4 s.

**A slow interior link.** Seeds 98001371 and 98002845 with three tiers at fc26c84b lost a packet of a flow that had just left a link with 200 ms of excess latency. The first guess, the parent's drain, was wrong:
the source domain removed the leg after the inventory's latency and `legDrainNs`, which those seeds draw as 33 and 146 ms, against 4 s in a deployment. A leg now drains for its measured excess too.
An excess above `legDrainNs` that has no verdict yet can still lose packets.

**Tests.** `SlowLegDrainTest`; `ConformingTrafficTest.moveDropsNoQueuedPacket` and `deletionDropsNoPacketOnLongPath`; `MeterChangeTest.loweredHopPassesQueuedPacketsForDrainTime`.
