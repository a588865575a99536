# One domain's hidden latency made its whole region suspect

- **Found by** a model-made review; the manual listed it as a limit.
- **Symptom:** new flows took longer paths around a region, although they needed only its honest domains.
- **Cause:** the top group's audit blamed the region, and told it nothing.
- **Fix:** as for losses. The top group reports each slow route to its regions, and accuses the one that all have in common. That region suspects the domains that they share.
- **Cost:** two new fields in commands. A region that itself hides latency becomes suspect only once a leg from after its second accusation is slow too. Flows above their bound move as before.
- **Test:** `BystanderTest.hiddenLatencyOfOneDomainDivertsNoFlowFromItsRegion`.
