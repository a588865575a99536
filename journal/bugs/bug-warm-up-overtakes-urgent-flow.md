# A new leader gave the detour to a low priority while a domain of a more urgent flow was late

- **Found by** a model-made tester, on real processes. It was a regression of [starting updates during the warm-up](bug-absent-domain-delays-new-leader.md).
- **Symptom:** a link was cut while a group had no leader, and one domain opened its session 0.3 s after the others. A flow of priority 0 got the detour, and one of priority 7 stayed `refused`.
- **Cause:** a flow that needs the late domain, as its end or for transit, waits without a hold, while less urgent updates start.
- **Fix:** during the warm-up, `PlanningQueue` starts no update while a more urgent flow that has needed one is not compliant. That includes a flow whose negotiation is still
  running, since it may end without a path. A flow with an absent end domain returns to the queue when the warm-up ends, and so precedes those that waited for it.
- **Cost:** if a flow needs a domain that stays away, or has no path, less urgent updates wait for the end of the warm-up, about 1 s, whether or not they compete with it.
  Only a negotiation with that domain could show that. Until then, the priorities are also served one after another.
- **Failed attempt:** recording only the flows that leave the queue. A flow whose source has no session yet never enters it, so `Reconciler` records that one.
- **Test:** `WarmUpPriorityTest`. Both cases fail without the fix.

[The allocator](../allocator.md) has since replaced this scheduling, and the tests pass.
