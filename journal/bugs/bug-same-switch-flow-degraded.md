# A diverse flow within one switch showed `degraded`

**Found by** a model-made tester, on real processes.

**Symptom.** A flow with `diversity` and both endpoints on one switch was `installed`, but showed `degraded` and `no_standby` for good.

**Cause.** The gateway expected two paths of every diverse flow, and ignored the path's `needs_no_standby`.

**Fix.** It reads that field. It has no cost.

**Test.** `HealthApiTest.flowWithinOneSwitchLacksNoStandby`.
