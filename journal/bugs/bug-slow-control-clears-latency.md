# A slow control connection ended a proven `latency_exceeded`

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** A flow was `degraded` by 100 ms on a boundary link. Its exit switch's control connection then gained 100 ms each way, and the flow was `ok` 11 s later.

**Cause.** Samples are lower bounds, which a slow control connection reduces, but one audit within the bound cleared the impairment.

**Fix.** The parent also times the markers' round trip. It ignores an impaired route's audit if half of that time's increase since the impairment exceeds 10 ms, and
raises the samples above the bound and closer to the impairment's latency than to the claimed one.

**Cost.** The round trip includes the parent's sessions. While those are slower by about the route's former excess, a repaired route stays impaired.

**Limit.** The correction assumes a symmetric delay. A connection that is slow before the impairment, or before a restart of the parent, still hides latency.

**Test.** `LatencyAuditTest.slowControlConnectionClearsNoLatency`.
