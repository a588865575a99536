# Routes that are ending

## Problem

Only a leader's memory knew a route that was draining or had failed, and the only way to free its capacity was to remove its entries. A model-made review traced five pinned tests to that.

## What is logged

| Option | Result |
| --- | --- |
| Every ending route, until its source and all hops have acknowledged | Two more writes for each of a storm's thousands of routes, the first on its critical path. Not built. |
| Draining paths in their flow's record | A put with another match, and any delete in a region, removes that record at once. |
| **Only what a new leader cannot rebuild** | No write in a storm whose sources answer. |

A new leader waits 100 ms before its first Welcome, and lets unknown hops linger. So it lacks only two things:

- A draining path with more latency than that. It is logged, and a new leader drains it again in full, which needs no deadline across clocks.
- A failure that its source has not acknowledged. It is logged at once if the source has no session, and otherwise after 200 ms. A flow's record that omits the path
  [logs it earlier](bugs/bug-restart-forgets-unlogged-failure.md).

## Freeing capacity without removing entries

The review proposed to demote a failed route to the last queue. That was declined: moves over a full link use that queue, and must lose nothing.

An earlier attempt kept the route of an absent source, and a bystander was refused for its capacity. The missing half was a revocation. The route now stays until any search of the group is refused
for capacity. Its reporters are then asked again, and it fails if it is still broken, or if they do not answer within 250 ms. So a repaired route is never displaced. The bystander pays one round trip and one retry, inside
its provisional refusal. The trigger is coarse on purpose: a refusal names a child's cuts, but not the routes in them, and a false trigger only restores the former behaviour.

A region without its parent frees a failed transit route on the same trigger, and repeats the notice upstream in place of the hop. That fixed the false refusal itself, so it needs no other reason.

## Open: a path that is shut after its repair

`RepairedPathTest` stays pinned. No design can promise that for every path ([proof](bugs/bug-repaired-path-shut.md)): if another flow needs the capacity, the entries must go, and the repair can happen while their removal is on its way.
The pinned case has no such flow, so it is no limit. It needs the deferral above for every flow's last path, in the parent and at the ingress. In a large cut, the first searches would then see the failed paths' capacity
as taken, and choose longer paths or need another round. A deferral only for small failures would avoid that. It was not built.

## A path that its lying source has denied

It takes the rate of other flows' route, so it is withdrawn 500 ms after the source's release, even if its replacement needs longer. Only the liar's own flow is interrupted. The review proposed to delete that
grace period. It stays, because two passing tests show that it spares a released domain's flows the interruption.
