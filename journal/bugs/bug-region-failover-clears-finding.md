# A region's failover clears a finding of its absent domain (open)

**Found by** seed 940051035 of the profile `MAINTENANCE` with three tiers.

**How it shows.** The top group has placed a flow inside one domain of a region, and the flow shows `latency_exceeded`. The domain loses its controllers, and the region its leader. The flow then shows `ok` until the region takes the domain for unreachable, after 1.5 s.

**Cause.** A region's new leader reports the transit and last legs of a child that it has not heard as unverified, but not the first legs.

**Not tried:** to report those too. Every flow that starts in a region could then show `unknown` at each failover, which needs a measurement at full size.

**Test.** `RegionFailoverHealthTest.findingOutlastsAFailoverOfTheRegionAndItsDomain` is expected to fail.
