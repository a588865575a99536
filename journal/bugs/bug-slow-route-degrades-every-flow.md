# A flow within its latency bound showed `latency_exceeded`

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** Two flows with bounds of 60 and 500 ms shared a route that became 80 ms slower. Both showed `degraded`.

**Cause.** The audit impaired the whole route by its tightest bound.

**Fix.** The impairment holds the measured latency, and applies to a path only if that and its first leg exceed its flow's bound. Each audit corrects the
latency if it is outside the audit's range. Any other impairment replaces this one, which would otherwise hide it from the flows within their bounds.

**Cost.** If a first leg is slow too, its excess counts for all flows of the route.

**A wide spread.** On overloaded cores, 80 ms stayed `ok` against a bound of 60 ms, for the tester and in one of two reruns. In the other, the first audit's samples were
55 to 79 ms, with quartiles of 70 and 76. Late markers had lowered them, and the audit then discounted four times that spread as if queues had raised them, which left 44 ms.
The upper half of the samples was as wide as the lower, so their skew does not tell the two apart; each ping's round trip would, but no domain reports it.
A delay that lasts [now counts whatever its spread](bug-latency-above-bound.md), if its lower quartile exceeds the bound by 10 ms. This case was not run again.

**Test.** `LatencyAuditTest.eachFlowOfASlowRouteShowsTheHealthOfItsOwnBound`. The tester's case passes in the rerun that found the delay.
