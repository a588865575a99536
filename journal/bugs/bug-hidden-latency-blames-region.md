# One domain's hidden latency makes its whole region suspect

Partly fixed.

- **Found by** a model-made review; the manual listed it as a limit.
- **Symptom:** new flows take longer paths around a region, although they need only its honest domains.
- **Cause:** the top group's audit measures whole routes, and a region does not audit the routes that it inherits.
- **First attempt, reverted:** as for losses, the top group reported slow routes and accused the region, which suspected the domains that they shared. That [excused a lying region and blamed honest domains](bug-region-hides-latency-unsuspected.md).
- **Second attempt:** an excuse that ends after 20 s. It only postpones the symptom: the test fails once its 20 s are extended to 60 s. Flows that have no other path, or are within their bound, stay on the slow routes, so the top group sees the same as under a lying region.
- **Fix:** the region is still `suspect`, but the top group logs the ports of its slow routes (`TrustRecord.slow_ports`). If latency is the only evidence, updates avoid those ports
  in place of the region. Each further slow route adds its ports.
- **Cost:** one new field in the log. A region that hides latency everywhere attracts new flows at each port until an audit has found a slow route there. Only flows that cross it are harmed.
- **Tests:** `BystanderTest.hiddenLatencyOfOneDomainDivertsNoFlowFromItsRegion` and `newLeaderAvoidsOnlyTheSlowPortsOfASuspectRegion`.

**A limit.** A flow that shares a port with a slow route is diverted. `BystanderTest` pins that, beside a [test of what holds](../replaced-tests.md).
Contingency plans, and a region's legs through a nested region, still avoid the whole suspect. Avoiding only pairs of ports would leave a lying region one trial for each pair.
A region cannot measure its part alone, since both neighbours of the slow domain can be outside it.
