# No limit protected a region's heap from the routes that enter it

**Found by** a model tester, on real processes.

**Symptom.** A region ran with a 64 MiB heap. After 24,000 to 27,000 routes from another region, all within `/v1/limits`, two of its replicas exited with
`OutOfMemoryError`.

**Cause.** `FlowLimits.REGION` counts only the flows that start in the region.

**Fix.** The top group, which alone knows whether a path needs a new route, allows 4 KiB of a region's heap for each. A flow that needs a further one goes around
the region, or is refused as `no_capacity` until a route has left. Flows that have had paths may exceed the limit by half, so that they can move.

**Cost.** None with the unit's heap, whose limit exceeds the top group's labels. A flow that ends in a full region is refused if its best path needs
a new route, even if a longer one could share a route.

**Tests.** `HeapLimitTest.routesBeyondTheHeapOfARegionAreNotInstalled`, `fullRegionAdmitsFlowsThatShareARouteOrReplaceOne` and `flowAvoidsAFullTransitRegion`.
In one run of the tester's case, 7,920 of 36,000 flows were installed, the others were refused, and no replica exited.
