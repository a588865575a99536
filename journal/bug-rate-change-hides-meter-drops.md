# A rate change hid a meter's drops

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** Flows lost packets at their meters 0.2 s before a change of `bandwidth_kbps`. Nine of ten did not show `meter_exceeded`.

**Cause.** Open vSwitch restarts a meter's counters at a modification, and only the periodic readings counted drops.

**Fix.** The readings directly before and after a modification count them too. In a rerun of the tester's case, all five flows showed the cause.

**Cost.** No further request. A large batch of modifications is still not read until the leader has seen that switch restart a counter, so it can hide up to 2 s of drops.

**Test.** `MeterHealthTest.rateChangeHidesNoMeterDrops`.
