# A delete dropped the packets on a first leg of over 14 s

**Found by** a model-made review of [the drain time](bug-move-drops-queued-packets.md).

**Symptom.** In the simulator, a flow with 18 s of latency in its source domain lost the packets that were on its path when it was deleted.

**Cause.** The drain time counted at most 10 s of latency, so that a false claim holds no capacity for long. The wait for a new route's probe has the same limit, so no slower
route is installed. But no probe crosses the first leg, which could therefore be slower.

**Fix.** A domain counts its own legs in full: their latency is that of its inventory. The parent counts the first leg as it was agreed, within the flow's `max_latency_us`, and limits only the rest.

**Cost.** A lying source can hold its own flow's old reservation for the flow's bound, instead of 10 s. It could already hold it by not confirming the removal. A domain removes
unused legs in order, so a slow one delays the removal of later ones. Each path has 4 more bytes.

**Test.** `ConformingTrafficTest.deletionDropsNoPacketOnPathBeyondDrainTime`, with two and three tiers.
