# A plan gave its detour to low priorities while a more urgent flow was refused

What this page calls open was fixed by [plans as cached holds](../plans-as-holds.md).

**Found by** a model-made tester, on real processes, in three ways. Each left a flow of priority 2 or 7 `refused` after a cut that rerouted 60 flows of priority 1.

**Common cause.** An activation precedes every negotiation. So any flow without a ready path in the plan came last, whatever its priority: a member of a
diversity group, a flow that had just changed, or one whose planned refusal was wrong.

**Fix.** `Admission` finds the most urgent flow that the cut breaks and the plan does not cover, and withholds all less urgent entries, which are then negotiated in
order. It cannot withhold fewer, since only a negotiation shows which interior links that flow needs. It withholds none if they are more than 1,024, since
[thousands of negotiations](bug-preemption-empties-plan.md) took a large cut to 2 s. The decision takes operations on bitmaps, and a visit of the flows without an entry.

A larger plan must itself have room for the flow, so the three causes of the missing paths are fixed too:

| Cause | Fix |
| --- | --- |
| A member of a diversity group had no entry. | It has a placeholder, which keeps the capacity and is never activated. |
| A late flow evicted the 64 least urgent entries through the full domain, which need not use the full link. | Each combination of legs and directed links gives up the flow's bandwidth, the widest first. An evicted entry may evict a less urgent one in turn. |
| Of flows that joined together, the first evicted every candidate. The others found none, and had spent their turn. | They wait for the next round, as at the limit of 64. |

**Still open.** With more than 1,024 less urgent entries, a flow loses to them if it has no path in the plan at the cut. That is so just after its change, if its one
round of evictions missed the full link, or if less urgent entries came after its refusal. Two designs were not run: the domains leave headroom on each link
in Activate, which adds work for each entry; and repeated evictions, which sort the plan's entries each time. Neither was measured at full size.

**Cost.** Up to 1,024 flows are negotiated although they had entries, also if the capacity would have sufficed. A domain can cause that, by invalidating the entry of
an urgent flow that crosses it. Members of groups now use the budget. Nothing was measured at full size.

**Test.** `PlanPriorityTest`, of which 8 cases fail without the fix. `flowThatIsInstalledJustBeforeTheCutPrecedesALargePlan` is expected to fail.

**Expected to fail:** `PlanWeaknessTest.invalidatedEntryOfAnUrgentFlowWithholdsNoEntryOfABystander`.
None of ten bystanders is activated. All are without the lie, or if the liar's flow has their priority.

**A regression.** The plans of the parent's warm-up are small, so most of their entries were withheld, and `ParentWarmUpTest` counted 397 commits instead of 1,962.
The limit is now in `Settings`, and the warm-up withholds none, as a large plan does.
