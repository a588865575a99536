# A futile trial made victims yield in vain

**Found by** seed 940018201 of the profile `PREEMPTION` with three tiers, which takes another course since. A new flow of priority 7 stayed refused for 150 s, and its victims yielded twice.

**Cause.** The withdrawal of the victims woke the trials of flows of priority 1 and 2, which had been disconnected for long, and fitted nowhere. A disconnected flow outranks a new one, so their first round displaced the holds of the trial that was waiting for its victims.
That trial ended, and others took the capacity.

**Fix.** A flow whose trials keep failing ranks as a new request, so only its priority counts.

**Tried first:** a trial that has lost its holds hands its flow over all the same. The seed then failed with another flow, which did not get the capacity in three such attempts.

**Cost.** Such a flow's trial can lose its holds to a repair of a standby, as its ordinary retry can.

**Test.** `PreemptionTest.futileTrialOfADisconnectedFlowDoesNotEndAMoreUrgentOne` failed without the fix.
