# A plan used an interior link that was known to be lossy or slow

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md).

**Found by** a model-made tester, on Open vSwitch at 70c3a093, with the plan built before the link's alarm and after it.

**How it showed.** The cut moved 60 flows onto a link that delivered nothing, beside a clean detour. They moved again 0.2 to 0.5 s later.

**Cause.** A plan's overlay has its own router, which had no counterpart without the impaired links. The domain's review of its plans ignored them too.

**Fix.** An overlay searches as a real request does: without the impaired links, and then with them. When a link becomes impaired, the next review
invalidates the first legs and dormant hops on it. It does so once, so that an entry with no other path stays when it has been planned again.

**Cost.** Nothing in a domain without an impaired link. With one, each overlay has a second router, and may search twice. The invalidated entries are
negotiated if their risk fails before they are planned again, also those that have no other path.

**Not covered,** by reading: a cut before the review, which follows 0.5 s after the domain's last change, and an entry whose route real flows use at that time.

**Still open.** A second tester found that an entry which took the impaired link as a last resort keeps it after a clean detour returns, since only a newly impaired link invalidates entries.
Its flows move again after the cut. No fix was attempted. `planLeavesAnImpairedLinkOnceItsBypassReturns` is expected to fail.

**Test.** `PlanImpairedLinkTest`, whose 8 cases fail without the fix.
