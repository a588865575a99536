# A loss in a region showed for minutes after it had ended

**Found by** the simulator, seed 613000306 with four tiers at 0fdca3c7, where an idle standby still showed as failed after 10 minutes.

**Symptom.** A flow showed `packet_loss` for about 3 minutes after a steady loss in its first or last region had ended.

**Cause.** A route recovers after 512 packets without a loss, and each packet by which the bounds are loose costs 512 more. No probe settles the packets of a region's inherited route, so it settles them by a timeout.
Its lower bound then lacks all the packets of that timeout.

**Fix.** The upper bounds need no probe, so such a route also compares those with each other. `BoundHistory` ends the loss once the latest bound is the lowest of 30 s, 8 measurements and the usual number of packets.

| Simulated, with two regions | Before | After |
| --- | --- | --- |
| Last region, 50 or 250 packets a second, losses of 0.5% to 100% | 169 to 189 s | 33 to 39 s |
| First region, the same | 31 to 193 s | 31 to 47 s |
| Either, 5 packets a second | 119 to 197 s | 46 to 89 s |

**Cost.** This is an estimate, and no proof. A loss of 1% would clear early if all bounds of 30 s were looser than the latest, the oldest by 240 ms. It then shows again at its next proof.
No partial loss cleared early in those runs of 400 s, nor in 12 more with losses of 0.5% to 10%, cached counters of up to 1.7 s and slow control channels.

| Other option, by reading | Why not |
| --- | --- |
| Settle packets by the parent's probes | The region does not know when those were sent. Each tier would have to relay that, and align its measurements with its parent's. |
| A shorter timeout for the recovery | A queue that shrinks would look like the end of a loss. |

**Tests.** `RegionStatusTest.endOfALossInTheLastRegionShowsWithinAMinute` and `slightLossInTheLastRegionShowsWhileItLasts`, `BoundHistoryTest`.
