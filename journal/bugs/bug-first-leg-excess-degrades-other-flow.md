# One flow's slow first leg made another flow `degraded`

- **Found by** a model-made test on Open vSwitch.
- **Symptom:** two flows shared a route that gained 60 ms, and the first leg of one gained 100 ms. The other showed `latency_exceeded` at 61 ms, with a bound of 120 ms.
- **Cause:** the latency audit added the largest excess of any first leg to every path of the route.
- **Fix:** the route's impairment has the excess of each first leg, and a path counts only its own.
- **Cost:** one map entry for each slow first leg of a slow route.
- **Test:** `LatencyAuditTest.slowFirstLegCountsOnlyForItsOwnFlows`.
