# An outer region gave up on an inner one just before its answer

- **Found by** seed 16 of the simulator (`FULL`, four tiers) at a8659207.
- **Symptom:** a flow that could avoid a liar was refused with `domain_unavailable` for good. Only nested regions, which only the simulator builds, are affected.
- **Cause:** each region waited 0.5 s for a child's legs. The outer region therefore dropped the inner one about 35 ms before that one reported its silent domain, and
  told the top group that the request's ports had no legs at all. Each retry repeated this. The timeouts for an endpoint's child and for hops were equal in both tiers too.
- **Fix:** a region waits longer for a child that is a region: 0.75 s instead of 0.5 s for legs, 2.5 s instead of 2 s at an endpoint, and 0.8 s instead of 0.6 s for hops.
  With the first of these, seed 16 passes at a8659207.
- **Cost:** a silent inner region delays a flow by up to 0.5 s more. Nothing changes with three tiers.
- **Limit:** an inner region whose domains all lag lengthens its timeouts, and the outer one does not know. With 60 ms for each of their messages, the flow is still refused.
  That is the limit of [an overloaded region](bug-refusals-of-slow-or-orphaned-region.md).
- **Test:** `NestedRegionTimeoutTest`.

Seed 910035 (`FULL`, four tiers) fails at e6f439c7, with and without this fix: after a loss of state, a working path is metered as unused. It has [another cause](bug-unread-prefix.md), which is fixed.

The two `LiarRecoveryTest` cases that failed at that commit show no fault. Their set-up, `overbookLink`, needs the liar to answer the Reserves of two flows before it gets
the hop of either. There the first hop came 1.6 ms before the second Reserve, and the second flow rightly took the other path. The set-up now defers the liar's replies until it has both Reserves.
