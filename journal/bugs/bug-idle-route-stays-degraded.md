# An idle route stayed `degraded` long after a loss inside a region

**Found by** the simulator, in a model-made run of seed 94004056 with `--tiers 3` at d55be0c9.

**Symptom.** A standby still showed `standby_failed` 600 s after a liar on it had recovered.

**Cause.** A route recovers once 512 packets have crossed it. A group probes the lossy routes that it has found. But a region cannot probe a route that starts outside it, and
the top group did not check the routes that a region reports. Only the probes of its audits crossed them.

**Fix.** Each such report starts a check in the group above. An idle flow is `ok` again after 252 s in the test, against 1,006 s before, and 115 s without regions.

**Cost.** One check every 2 s for each such route, within the existing quota.

**Test.** `LossRecoveryTest`.

## In the source's region

**Found by** seed 94005514 of the same run.

**Symptom.** After a short total loss inside the region in which a route starts, an idle flow showed `degraded` for over 900 s. Without regions it takes 7 s.

**Cause.** That region sends probes, but they arrive outside it, so its packets settle only after the 3 s timeout. Its lower bound of the loss is then loose by the
14 probes of that time, and each must be outweighed by 512 packets.

**Failed attempt.** The short timeout for such routes let the seed pass. But a busy flow then recovered after 213 s instead of 33, and an idle one after a partial loss
after 208 s instead of 121.

**Fix.** While such a route is impaired, the short timeout sets the bound from which its loss-free packets are counted. Proofs of loss keep the long one.

**Cost.** The region pings the switches of the route's domains during those checks.

**Test.** `LossRecoveryTest.idleFlowIsOkAgainAfterAShortTotalLossInItsSourceRegion`.
