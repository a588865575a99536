# An invented hop interrupts a route that a region has lost

Partly fixed.

- **Found by** a model-made review.
- **Symptom:** after a region had lost its disks, a child listed a hop with the label of another domain's route. That route's flows were interrupted.
- **Cause:** the region adopts all visits with one label as one route. The parent removed the visit that it did not know, and the region took that for the removal of the whole route.
- **Fix:** a removal takes only the visits at the entry ports that it names (`InheritedRoutes.removeVisits`).
- **Cost:** none.
- **Test:** `BystanderTest.inventedHopInterruptsNoRouteThatTheRegionHasLost`.

**Still open.** Until the parent has answered the region's Hello, the liar is on the joined route. If it reports the route as failed, the parent shuts it:
`failureOfInventedHopInterruptsNoRouteThatTheRegionHasLost` is expected to fail. By reading, it can also lower the route's rate for that time, or invent the prefix or the endpoint.
A fix must keep conflicting visits as retained hops, without a route, until the parent has confirmed one. That changes the recovery of every honest route
that visits a region twice, and was not tried.

What this left open was closed by [one rule for lost state](../orphans.md).
