# While a region was down, quarantine alarms contradicted the operator's decisions

**Found by** a model-made tester, on real processes.

**Symptom.** With a region stopped, a released domain kept its `domain_quarantined` alarm, and a newly quarantined one had none.

**Cause.** These alarms came from the region's last report, while the domains' states already followed the logged decisions.

**Fix.** A decision that the region has not reported yet now sets the alarm too. This replaces the retention of [an alarm after lost disks](bug-quarantine-alarm-after-lost-disks.md). It has no cost.

**Test.** `LostDecisionsTest.alarmFollowsTheDecisionsWhileTheRegionIsDown`.
