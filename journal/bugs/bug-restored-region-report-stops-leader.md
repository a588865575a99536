# A region's report of a loss stopped the next leader above it

- **Found by** the simulator, seed 613000214 with four tiers at 0fdca3c7. A scripted test shows it with three.
- **Symptom:** a new leader of the top group or of an outer region threw `ArrayIndexOutOfBoundsException` in `RouteChecks.hasRecovered`. The impairment stays in the log, so each later leader would have thrown too.
- **Cause:** a new leader took every logged impairment for a loss that its own counters had shown, and looked for the counter behind the impaired child. A region can report a fault at the end of a route, where there is none.
  Elsewhere on a route, such an impairment outlasted the region's reports until 512 packets had passed.
- **Fix:** a new leader treats a region's report as a report again. It expires 6 s after the region last repeated it.
- **Cost:** none. The log cannot tell a transit region's report of lost packets from the group's own finding of a blackhole, so that case is still cleared by counters.
- **Tests:** `RegionStatusTest.newLeaderKeepsShowingALossInTheLastRegion` and `newLeaderClearsAnImpairmentThatItsRegionNoLongerReports`.
