# A route with over 750 ms of latency was refused

The limit was [fixed later](../status-without-evidence.md#unlogged-facts), and its pin passes.

**Found by** a model-made tester, on real processes.

**Symptom.** A flow with a bound of 5 s, whose only path had 1.5 s, was refused with `no_path`.

**Cause.** A new route's probe had 750 ms or 1 s, whatever the route's latency. With that fixed, a region still shut such a route: it has no path on a transit
route, and so timed packets out as if the route had no latency.

**Fix.** A probe has at least 500 ms beyond the latency. A route's latency is at least the sum of its links'.

**Cost.** A liar that claims over 250 ms can hold a flow up for longer than one deadline, if the flow's bound admits that latency and it has no shorter path.

**The legs of a region's domains.** A region did not count their latency. In the simulator, a route with 0.8 s inside the region's domains stayed for 60 s of traffic. With 3 s, the
region failed it 16 times and the flow had no path at the end; with 8 s, the flow was refused. All three stayed without regions.

A region now keeps the latency that it has offered for each leg, and an inherited route's latency is at least their sum. The least offer counts, so a domain cannot
lengthen the region's timeout beyond what the parent was told. Advertised costs would survive a failover, but a domain can raise those at will.
The region's packet timeouts grow by that latency, as the top group's do. No message or format changed.

**Limit.** The offers are not logged, which would take a new field. A new leader of the region failed the route with 3 s once, when its traffic began, and the next route stayed.
A route that carried traffic throughout the failover stayed. `regionFailoverFailsNoRouteForTheLatencyOfItsDomains` is expected to fail.

**Test.** `LongRouteTest`. Without the second fix, `routeWithSecondsOfLatencyInsideTheDomainsOfATransitRegionIsInstalled` fails, and 3 of the 6 cases of `regionFailsNoRouteForTheLatencyOfItsDomains`.
