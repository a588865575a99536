# No limit protects a region's heap from the routes that enter it

This bug is open. **Found by** a model tester, on real processes.

**Symptom.** A region ran with a 64 MiB heap. After 24,000 to 27,000 routes from another region, all within `/v1/limits`, two of its replicas exited with
`OutOfMemoryError`. With 512 MiB it held 36,000. The unit has 2 GiB.

**Cause.** `FlowLimits.REGION` counts only the flows that start in the region, and `InheritedRoutes` has no counterpart of `FlowLimits.DOMAIN_HOPS`.

**No fix was tried.** It needs a measured budget for each route, and a refusal that still admits the flows that share a route.

**Test.** `HeapLimitTest.routesBeyondTheHeapOfARegionAreNotInstalled` is expected to fail.
