# A released liar that lies again stays healthy (open)

**Found by** a model-made tester, once on real processes. The simulator repeats it.

**Symptom.** A region suspects a blackhole and its honest neighbour, which is on all the same routes. The operator releases only the liar. Its next blackhole is blamed on the neighbour alone.

**Cause.** In `InheritedLosses.blameChildren`, a culprit that is suspect already explains the losses, even if that suspicion came from the liar's first blackhole.

**Not tried.** A suspicion explains losses only if no culprit has been released since it was raised.

**Test.** `RepeatedLieTest`, expected to fail.
