# A region's lost disks raised an acknowledged quarantine alarm again

**Found by** a model-made tester, on real processes.

**Symptom.** The quarantine of a domain in the region survived, but its alarm had a new ID and no acknowledgement, and its evidence a new time.

**Causes.** The region's first report precedes its parent's decisions, so it lacked the alarm, and the parent cleared it.
The region then dated the evidence by the decision's arrival, and that time is part of the alarm's key.

**Fix.** The evidence has the time at which the decision was issued. A group keeps a member's quarantine alarm while its own decision stands.

**Remaining limit.** The evidence still gets another time if the quarantine is from release 0.3.0, or was requested twice:
the parent keeps only the latest decision, which then lacks the evidence's time.

**Tests.** `LostDecisionsTest.evidenceOfAQuarantineKeepsItsTimeAfterLostDisks` and `alarmOfAQuarantineSurvivesLostDisks`.
