# A plan's outdated refusal gave an urgent flow's capacity to lower priorities

**Found by** a model-made tester, on real processes at 70c3a093.

**How it showed.** The plan refused a flow of priority 7 while its detour was drained or cut. The detour returned, and the planned link was cut 2 s later.
All 60 flows of priority 0 were activated. The urgent flow showed a false `latency_bound`, and then stayed `no_capacity`.

**Cause.** Only a refusal for capacity [withheld less urgent entries](bug-plan-overtakes-urgent-flow.md). Any other counted as true until its renewal, at an age of 10 s or more.

**Fix.** After a change of the topology, `PlanAuditor` marks as outdated the refusals that are planned until 1 s later, and then renews them at its usual rate.
`Admission` treats their flows as not covered, if they and the less urgent entries are at most 1,024. It decides that separately, so an outdated refusal
never ends the withholding for another flow. The refusals stay in the plan, since a large cut must not negotiate them.

**Cost.** Until the renewal, a cut negotiates up to 1,024 flows that had entries, also if the refusal was still true. That takes about 1.5 s for a few
refusals in the oldest plan, and longer in the others, which take turns. So that no flapping link or liar causes this at will, the domains' changes count
five times, and then once a minute. A drain or a release always counts. A plan without a change since its refusals behaves as before. Not measured at full size.

**Still open.** A repair beyond that limit has the old bug, as has a cut before the auditor's next check, which is 50 to 200 ms away.

**Test.** `OutdatedRefusalTest`, of which 7 cases fail without the fix. `flowWhoseDetourWasRepairedBesideAFlappingLinkPrecedesLowerPriorities` is expected to fail.
