# One domain's hidden latency makes its whole region suspect

Open.

- **Found by** a model-made review; the manual listed it as a limit.
- **Symptom:** new flows take longer paths around a region, although they need only its honest domains.
- **Cause:** the top group's audit measures whole routes, and a region does not audit the routes that it inherits.
- **First attempt, reverted:** as for losses, the top group reported slow routes and accused the region, which suspected the domains that they shared. That [excused a lying region and blamed honest domains](bug-region-hides-latency-unsuspected.md).
- **Second attempt:** an excuse that ends after 20 s. It only postpones the symptom: the test fails once its 20 s are extended to 60 s. Flows that have no other path, or are within their bound, stay on the slow routes, so the top group sees the same as under a lying region.
- **What a fix needs:** the region measures its own part of a slow route, and corrects the latency that it gave the top group.
- **Test:** `BystanderTest.hiddenLatencyOfOneDomainDivertsNoFlowFromItsRegion`, expected to fail.
