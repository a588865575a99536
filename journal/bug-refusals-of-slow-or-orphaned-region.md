# Refusals beside a slow region, and while the top group is down

Both are open. They were found as limits of [regions](../docs/regions.md#limits), and their tests in `FalseRefusalTest` are expected to fail.

**A slow honest region** (`slowHonestRegionCausesNoRefusal`). With 200 ms for each of the region's messages, a flow is refused after 2.4 s, and installed after 6 s.
No fix is possible while a flow that needs a faulty region must be refused sooner than that: a region that behaves alike until the refusal, and then stalls,
has sent the top group the same messages. Only a faster installation would narrow the range of delays with this effect.

**The capacity of a failed route** (`regionReusesCapacityOfFailedRouteWhileTopGroupIsDown`). A failed inherited route keeps its hops and its reservation until
the top group removes it. Its hops carry the failure notice upstream, and its source may still send. No fix was attempted.
