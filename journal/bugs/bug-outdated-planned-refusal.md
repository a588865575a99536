# A plan's outdated refusal gave an urgent flow's capacity to lower priorities

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md).

**Found by** a model-made tester, on real processes at 70c3a093.

**How it showed.** The plan refused a flow of priority 7 while its detour was drained or cut. The detour returned, and the planned link was cut 2 s later.
All 60 flows of priority 0 were activated. The urgent flow showed a false `latency_bound`, and then stayed `no_capacity`.

**Cause.** Only a refusal for capacity [withheld less urgent entries](bug-plan-overtakes-urgent-flow.md). Any other counted as true until its renewal, at an age of 10 s or more.

**Attempt, undone** (e45729fe). After a change of the topology, `PlanAuditor` marks as outdated the refusals that are planned until 1 s later, and then renews them at its usual rate.
`Admission` treats their flows as not covered, if they and the less urgent entries are at most 1,024. It decides that separately, so an outdated refusal
never ends the withholding for another flow. The refusals stay in the plan, since a large cut must not negotiate them.

**Why it was undone.** Any change of the topology, also in a domain that no flow crosses, then had up to 1,024 flows negotiated, and they
[lost their order of priority](bug-withheld-plan-loses-priority-order.md). The old bug needs a change of the urgent flow's own detour.

**Not tried.** Outdating only the refusals whose `RefusalProof` depends on the changed element.

**Test.** `OutdatedRefusalTest`, of which three cases are expected to fail.
