# Pinning a flow during an inspection crashed the parent

**Found by** a model-made tester, on real processes.

**Symptom.** A put changed `pinned` while its path was being inspected. All four replicas threw, and the honest domain whose reply came last was refused for 30 s.

**Cause.** The round held a lazy view of its paths. At its end the view gave another query than the one that was sent.

**Fix.** The round holds a copy. No other controller code keeps such a view across steps.

**Test.** `PinnedFlowTest.flowCanBePinnedWhileItsPathIsInspected`.
