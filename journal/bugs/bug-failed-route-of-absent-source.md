# A failed route is removed before its source knows of the failure

A model-made tester showed both symptoms on real processes. The tests are in `AbsentSourceTest`.

## A flap while the source and the top group are down

- **Symptom:** after a 1 s cut in a transit domain, every packet was dropped until both groups returned. This was a regression of 79db4396.
- **Cause:** [`OrphanedRoutes`](bug-refusals-of-slow-or-orphaned-region.md) assumed that the region had told the source, which needs a session.
- **Fix:** it waits for the source's acknowledgement, which `FailureNotices` tracks.
- **Cost:** while both groups are absent, the route keeps its capacity, as it did before 79db4396.
- **Test:** `routeForwardsAfterAFlapWhileItsSourceAndTheTopGroupAreDown`. The tester's script loses no packet after the repair.

## A source that has missed the notice

- **Symptom:** a source that could not reach its parent, and had no leader at the cut, never selected its standby.
- **Cause:** a domain repeated the notice only while it had the hop and no session. The parent removed the hop, although it could not tell the source.
- **Fix:** while the source has no session, the parent asks the next domain every 500 ms to announce the failure (`UpstreamNotice`). A region relays that request
  down, or up if the next domain is outside it. A domain with a session also repeats a failure whose hop is still there after 1 s, as it is while the top group is down.
- **Rejected design:** keeping the hops would let an absent source hold other domains' capacity and entries.
- **Cost:** one new field each in `Commands` and `Report`, and three frames every 500 ms for the routes of an absent source. The parent relays at most 10,000 notices a second for a region.
- **Limit:** the list is not logged. If the parent's leader changes or stops before the source has heard a notice, the source switches only at its next session. `isolatedSourceSelectsItsStandbyAfterARestartOfTheParent` is expected to fail. No fix for that was run.
- **Test:** `isolatedSourceThatMissedTheNoticeSelectsItsStandby`. In the tester's script, the loss ends with the source's pause, with two and with three tiers.

## Open: a flap while only the source is down

The parent removes the route on a current loss of signal, and no controller can give the flow another until its source returns.
`routeForwardsAfterAFlapWhileOnlyItsSourceIsDown` is expected to fail.

**Failed attempt.** `FailureReports.applyReport` only impaired the route while its source had no session. That test passed, but the route kept its capacity, and a flow
that does not cross the source was not repaired (`failedRouteOfAnAbsentSourceHoldsNoCapacity`). A fix must keep the route only until a flow needs its
capacity or its entries, also a domain's local flow or a plan. That was not tried.

**A gap in the fix,** found by a model-made tester: the notice went only to the route's second domain, so the source never heard it if that one was isolated too.
It now goes to the first domain with a session. `AbsentSourceTest.isolatedSourceSelectsItsStandbyBehindAnIsolatedNeighbour` failed before.

The open cases of failed routes were closed [later](../route-retirement.md).
