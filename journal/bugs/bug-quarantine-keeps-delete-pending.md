# A delete stays `pending` for as long as its source is quarantined

**Open.** Found by a model-made review of the manual's limits, and by the scenario `region-blackhole`, which ended with pending deletes.

**Cause.** The word of a quarantined source frees the flow's capacity but confirms no removal, and nothing else does.

**Attempt, undone** (a10de663). For a flow that ends in another child, the delete completed 5 s after its paths were released, when the other domains should have dropped its hops.
A model-made tester then saw `deleted` on real processes while all 381 packets of a lying source arrived. Either of two triggers sufficed: the next domain's controllers were down, so its hop stayed, or another flow kept the route in use.
A false `deleted` is worse than a late one.

**What a fix needs.** A confirmation from another domain that the route's hop is gone. That helps only a flow with a route of its own.

**No fix is possible** for a flow that ends in the quarantined child, or shares its route, since no other domain can tell its packets apart. A liar that keeps the entry then looks like an honest child that has removed it.
Any design that ends the one delete shows a false `deleted` for the other, which `TrueStatus` forbids. The release ends it.

**Tests.** In `EarlyDeleteTest`, `deleteOfAFlowThatLeavesItsQuarantinedSourceEndsWithItsHops` is expected to fail, and `quarantinedSourceConfirmsNoRemovalOfAFlowOnASharedRoute` guards against that attempt.
