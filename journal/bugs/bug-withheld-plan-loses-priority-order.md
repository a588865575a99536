# An unrelated repair before a planned cut gives capacity to lower priorities

**Found by** a model-made tester, on real processes. The [fix for outdated refusals](bug-outdated-planned-refusal.md) caused it. The case without a plan is older, and open.

**How it showed.** 800 flows of 8 priorities had room for 315 on three detours, and the plan correctly refused one more flow, of priority 7. A link that no flow can use was repaired 1 to 3 s before the cut.
Priorities 7 to 5 were installed, and the last 15 slots went to priorities 1 and 0 instead of 4.
The failover of an unrelated domain has the same effect. With 91 flows and a second detour, 30 of priority 6 stayed refused while 30 of priority 0 were installed.

**Cause.** Any change of the topology outdates every refusal, so the plan withholds the less urgent entries. They are then negotiated as without a plan, where
[a second search loses to lower priorities](bug-contention-reverses-priority.md).

**Fix.** That fix is undone, so its bug is open again.

**Without a plan,** the tester got `{7: 100, 6: 100, 5: 97, 1: 9, 0: 9}` for the same 800 flows, and the right order for 400. By reading, `Negotiator.runSearches` keeps 512 searches in flight,
so a first search of a low priority is admitted before the next search of an urgent flow. No fix was attempted. `cutWithoutAPlanKeepsTheOrderOfPriorities` is expected to fail.

**Test.** `WithheldPlanOrderTest.repairOfAnUnusedLinkBeforeAPlannedCutKeepsTheOrderOfPriorities`, which fails with that fix.

[The allocator](../allocator.md) has since replaced this scheduling, and the tests pass.
