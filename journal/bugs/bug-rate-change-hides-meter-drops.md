# A rate change hid a meter's drops

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** Flows lost packets at their meters 0.2 s before a change of `bandwidth_kbps`. Nine of ten did not show `meter_exceeded`.

**Cause.** Open vSwitch restarts a meter's counters at a modification, and only the periodic readings counted drops.

**Fix.** The readings directly before and after a modification count them too. In a rerun of the tester's case, all five flows showed the cause.

A batch of more than 16 modifications was still not read until the leader had seen that switch restart a counter. A flow's meter is now read in a batch of any size.

**Cost.** Two requests for each flow's meter in such a batch. A reroute modifies only hops' meters. At most 16,384 requests are open at one switch, so a batch of over 8,192 is not read.

**Tests.** In `MeterHealthTest`: `rateChangeHidesNoMeterDrops` and `largeBatchOfRateChangesHidesNoMeterDrops`.

**[Fixed later](../switch-timeouts.md):** `MeterHealthTest.batchAboveTheLimitOfReadsHidesNoMeterDrops`.
A batch of 8,300 hides the drops of all 20 flows that had any, and one of 8,000 hides none. The test joins the parent's commands into one message; 8,300 simultaneous changes of local flows hid nothing.
