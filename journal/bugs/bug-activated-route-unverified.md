# A plan committed flows to a route that stayed unverified

- **Found by** seed 31544808 of the simulator (`--parent liar`) at f23308d7. The lying replica had no part in it.
- **Symptom:** 18 s after a planned cut, another flow joined the detour while its destination domain was paused. The probe timed out, and the parent shut the working route (`FAIL_STATIC`).
  The scripted test showed a second symptom: after a total loss on such a route, the flow stayed `installed` and `ok` for over 14 s. On a verified route it is refused within 2 s.
- **Cause:** an update that wakes a plan's dormant route clears its verification, and probes it again. In the seed, the plan was activated 6 ms later, and the update was cancelled before its probe.
  The route then had live paths, and nothing verified it. `RouteChecks` and the latency audit skip an unverified route, and `Installer` takes it for unused when a probe times out.
- **Fix:** `PlannedCommits.recordCommit` marks the route as verified, as the plan had found it, and has `ActivatedRoutes` probe it, as it does a dormant one.
  The time of the last probe is unchanged, so the update still needs its own.
- **Cost:** one more probe for such a route.
- **Test:** `UnverifiedActivationTest`. Its cases without the concurrent update pass without the fix.
