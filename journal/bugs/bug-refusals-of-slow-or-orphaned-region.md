# Refusals beside a slow region, and while the top group is down

Both tests that this page expects to fail now pass.

Both were found as limits of [regions](../../docs/deployment.md#regions), and both are fixed in part. The tests are in `FalseRefusalTest`.

## A slow honest region

- **Symptom:** with 200 ms for each of the region's messages, a flow was refused after 2.4 s, and installed after 6 s.
- **Cause:** a region has two deadlines, but had one for each of two attempts. The installation needed 1.6, so both attempts were cancelled halfway.
- **Fix:** a region that has answered a round slowly gets both deadlines in the first attempt, if no path with free boundary links avoids it. The flow is installed after 1.6 s,
  and is not refused up to 245 ms for each message. At 250 ms a single round misses the deadline.
- **Cost:** one search on the controller's thread for each such flow. A region that stalls after a slow answer has the flow refused after one attempt, so no later than before.
- **Limit:** a detour that is full inside a domain counts as a path, so the first attempt is still cancelled. A region that needs more than two deadlines is refused as a faulty one.
  No fix for that is possible: a region that behaves alike until the refusal, and then stalls, has sent the top group the same messages.
- **Tests:** `slowHonestRegionCausesNoRefusal`, `...BesideAFullLink`, `flowThatNeedsAStallingRegionIsRefusedWithinTwoDeadlines`. `...BesideAFullDomain` is expected to fail.

## The capacity of a failed route

- **Symptom:** while the top group was down, a region refused its own flow for a link whose capacity a failed route of the top group held.
- **Cause:** only the top group removed an inherited route.
- **Fix:** a region without a session removes the failed routes that start in it (`OrphanedRoutes`). It first waits until [their source has acknowledged the failure](bug-failed-route-of-absent-source.md).
  The top group fails a route whose hops a Hello lacks.
- **Limit:** a route that starts in another region keeps its capacity. Its hops carry the failure notice upstream, and the region cannot know whether the source has it. If it has not,
  the route forwards again after a repair, and removing it would break that flow until the top group returns. Of a failure further downstream the region hears nothing. No fix for that was run.
- **Tests:** `regionReusesCapacityOfFailedRouteWhileTopGroupIsDown`, `routeThatItsRegionRemovedRegainsNoCapacityWhenTheTopGroupReturns`.
  `regionReusesCapacityOfFailedTransitRouteWhileTopGroupIsDown` is expected to fail.

The open cases of failed routes were closed [later](../route-retirement.md).
