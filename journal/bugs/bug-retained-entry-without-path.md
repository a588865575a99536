# A flow within one switch forwarded while it showed no path

**Found by** seed 24 of the simulator's profile `PREEMPTION`, after an unrelated change of timing.

**Symptom.** The flow's switch lost power, and a put that excluded the flow's own domain was refused. After the switch's return the flow forwarded for good, and showed `refused` without a path.

**Cause.** Such a flow keeps its entry while its switch seems dead, since the switch may only be cut off. Only a new path ever replaced that entry.

**Fix.** When the switch is ready, the entry becomes a path again, under a new version of the domain. Reporting the old version was not chosen: the parent withdraws an unknown path of a refused flow, which would interrupt one that was only refused for the outage.

**Test.** `RefusedPutTest.flowWithinOneSwitchShowsItsPathAfterTheSwitchReturns`.
