# A released liar that lies again stays healthy

**Found by** a model-made tester, once on real processes. The simulator repeats it.

**Symptom.** A region suspects a blackhole and its honest neighbour, which is on all the same routes. The operator releases only the liar. Its next blackhole is blamed on the neighbour alone.

**Cause.** In `InheritedLosses.blameChildren`, a culprit that is suspect already explained the losses, even if that suspicion came from the liar's first blackhole.

**Fix.** The region logs which domains became suspect together (`TrustRecord.cosuspects`). A suspicion does not explain the losses of a cosuspect. Times of releases would not survive a failover.

**Cost.** One new field in the region's log. If the operator releases only the honest domain and the liar goes on, the honest one becomes suspect again: the region sees the same in both cases.

**Test.** `RepeatedLieTest`, with and without a failover of the region.
