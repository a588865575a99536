# A delete stayed `pending` for as long as its source was quarantined

**Found by** a model-made review of the manual's limits, and by the scenario `region-blackhole`, which ended with pending deletes.

**Cause.** The word of a quarantined source confirmed no removal, and nothing else did.

**Fix.** Its confirmation frees the flow's paths, as before. If the flow ends in another child, the delete completes 5 s later: the other domains have then dropped its hops, or its share of their meters.
A source that confirms nothing keeps the delete `pending`, as one that is down does, since an honest one may have a disconnected switch.

**Rejected.** Believing a quarantined source at once, like any other. `deleted` would then show on a proven liar's word while its packets still arrive.

**No fix is possible** for a flow that also ends in the quarantined child. Every message about it is that child's, so a liar that keeps the entry looks like an honest child that has removed it.
Any design that ends the one delete shows a false `deleted` for the other, which `TrueStatus` forbids. The release ends it.

**Cost.** None for other deletes. On a route that other flows keep in use, a liar can still send the deleted flow's packets in place of theirs, as it can any packet.

**Test.** `EarlyDeleteTest.deleteOfAFlowThatLeavesItsQuarantinedSourceEndsWithItsHops`.
