# Admission does not cover every heap

**Found by** a model-made review. It is open.

**Symptom.** With regions, a flow gets 409 only beyond its region's heap, so one domain can be given more flows than its own holds. No limit bounds a
domain's transit hops. No run has reached the flow limit with plans.

**Cause.** The top group admits requests, and knows neither the heaps of a region's domains nor which of them has an endpoint.

**Options considered, and not built.**

- Limiting a region to its smallest domain's heap halves the documented limit, and lets one lying domain block its whole region.
- A region could report its full domains. A bulk import is acknowledged sooner than its flows reach the region, so the report would come too late.
- The top group's inventory could name each endpoint's domain, and regions could report their domains' heaps. This would work, and is the fix to try.

A limit on hops needs a measurement of their size first.

**Test.** `HeapLimitTest.flowBeyondTheHeapOfADomainInARegionIsRejected`, which is expected to fail.
