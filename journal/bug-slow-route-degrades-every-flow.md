# A flow within its latency bound showed `latency_exceeded`

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** Two flows with bounds of 60 and 500 ms shared a route that became 80 ms slower. Both showed `degraded`.

**Cause.** The audit impaired the whole route by its tightest bound.

**Fix.** The impairment holds the measured latency, and applies to a path only if that and its first leg exceed its flow's bound. Each audit corrects the
latency if it is outside the audit's range. Any other impairment replaces this one, which would otherwise hide it from the flows within their bounds.

**Cost.** If a first leg is slow too, its excess counts for all flows of the route.

**Not fixed.** On overloaded cores, the same tester saw 80 ms stay `ok` against a bound of 60 ms. By reading, the audit discounts four times the spread of its
samples, and a late marker lowers each, so 5 ms of jitter suffices. Without the discount, queues and busy machines would move healthy flows.
`LatencyAuditTest.findsDelayThatVariesWidely` is expected to fail for that reason.

**Test.** `LatencyAuditTest.eachFlowOfASlowRouteShowsTheHealthOfItsOwnBound`.
