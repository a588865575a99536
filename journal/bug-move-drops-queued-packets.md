# A move dropped packets that were still on the old path

**Found by** a model-made tester (queues) and a model-made review (long paths).

**Symptom.** Ten drains lost 45 packets of a flow that waited up to 0.45 s in a queue. A path with more than 100 ms of latency had the same fault.

**Cause.** 100 ms after a move, the old hops' meters fell to 1 kbit/s with a burst of one frame. Their entries went 1 s later, and a leg's segments after 1.5 s.

**Fix.** The queued packets need tokens, but no rate. So a hop's rate still falls after 100 ms, and its burst stays for the drain time of `QueueModel`, 4 s; a new leader
keeps the bursts that it finds. Unused hops and legs stay as long. A path or leg with a high latency waits that out first.

**Rejected.** Holding the reservation for 4 s: flows that need the capacity after a cut would wait or be refused.

**Cost.** Old entries occupy the tables for 4 s, and a lowered hop takes a second modification. At most 10 s of latency count [beyond the first leg](bug-long-first-leg-drain.md), so that a false claim holds no capacity for
long. A new parent leader does not know the latency of the paths that its predecessor was draining, and allows them only the 4 s.

**Tests.** `ConformingTrafficTest.moveDropsNoQueuedPacket` and `deletionDropsNoPacketOnLongPath`; `MeterChangeTest.loweredHopPassesQueuedPacketsForDrainTime`.
