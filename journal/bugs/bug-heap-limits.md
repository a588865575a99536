# Admission did not cover every heap

**Found by** a model-made review.

## A domain in a region

**Symptom.** With regions, a flow got 409 only beyond its region's heap, so one domain could be given more flows than its own holds.

**Cause.** The top group admits requests, and knew neither the heaps of a region's domains nor which of them has an endpoint.

**Fix.** A region reports both with its domains' states. The top group counts flows by source endpoint, and believes a region only about its own
endpoints. `/v1/limits` lists these domains as `members`, so `flow import` still refuses a file as a whole.

**Rejected designs.**

- Limiting a region to its smallest domain's heap halves the documented limit, and lets one lying domain block its whole region.
- A region could report its full domains. A bulk import is acknowledged sooner than its flows reach the region, so the report would come too late.
- The top group's inventory could name each endpoint's domain. The inventories of earlier releases do not.

**Tests.** `HeapLimitTest`, whose `flowBeyondTheHeapOfADomainInARegionIsRejected` was expected to fail, and
`ScriptedGatewayTest.importBeyondLimitOfDomainInRegionChangesNothing`.

## Hops

**Symptom.** Only the label space, with 524,000 routes, bounded the hops of a domain.

**Measured** on real processes with 7,500 routes of one flow each, as the leaders' live heap: 1.05 KiB for a transit hop, 1.35 KiB for a last hop, and 2.85 KiB for
an ingress with a route of its own.

**Fix.** A hop has a budget of 4 KiB, which gives 94,000 with the unit's heap. Beyond that the domain acts as if its switches' hop tables were full: it gives up
dormant hops, admits flows that share a route, and refuses the others, which go around it or are retried. At both of its limits, a domain has about 340 MiB of live
data in an old generation of 384 MiB; that is computed, not run.

**Cost.** A domain that has more hops keeps them, but takes no new route until its heap is raised. No full-size run was repeated.

**Test.** `SwitchCapacityTest.heapLimitsHopsButAdmitsFlowsThatShareRoute`. On real processes with 64 MiB heaps and 8,800 routes into one domain, it took exactly its
8,064 hops, and the other flows were refused as `no_capacity`. A first run beside a test suite on the same four cores timed out in the import.

## Still open

- No run has reached the flow limit with plans.
