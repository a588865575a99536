# Flows of low priority were restored before those of high priority

Both tests that this page expects to fail now pass.

**Found by** a model-made tester, on real processes.

**Symptom.** After a cut that left too little capacity, flows of priority 0 were restored and one of priority 7 was refused. A domain restored one wide flow
where eight narrow ones fitted.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Only a plan's first entries were sorted, and a later one got what was left. An overcommitted plan dropped its latest entries. | A later entry that lacks capacity evicts the less urgent entries through the full links and domains, which are planned again after it. Overcommitment drops the least urgent. |
| A domain repaired its own flows at once, before the parent's requests arrived. | A local repair waits if its links could not also carry the more urgent traffic that the failure displaced. Each request of the parent has its rank, and the domain routes its waiting flows in between. |
| A region repaired its own flows at once, before the top group's requests arrived. | As in a domain: such a repair waits before it holds its links (`YieldingRepairs`), at most once, and a less urgent request of the top group lets it go first. |
| A domain's queue had no bandwidth classes. | It has the parent's. |

**Rejected designs.** A fixed delay of local repairs lets the parent's flows of lower priority take their capacity. Rebuilding a plan for each late refusal
would leave the largest risk without one for seconds.

**Failed attempt.** At first only the parent's repairs ended the wait, and a model-made tester had the retry of a refused flow take a waiting repair's capacity.
Any other request now ends it too, so the local repair then precedes the parent's remaining ones.

**Limits.** No entry of a plan is [evicted](bug-preemption-empties-plan.md) for being wider at the same priority. A region's repairs wait for
those of the top group only on links between its domains. It does not know the capacity inside a domain, and waiting without that knowledge would delay every
less urgent repair after an interior cut by 1 s. No fix for that was run.

**Cost.** A local repair that competes for capacity waits up to 1 s while its domain or region has a session. The effect on the reroute time of a large cut was not measured.

**Test.** `YieldingRepairTest`; `RepairOrderTest`. Its case of a region's repair on an interior link is expected to fail.

**Expected to fail:** `PlanPriorityTest.narrowFlowsThatJoinAFullPlanPrecedeAWiderFlowOfTheirPriority`.
The eight narrow flows get the detour only if they were planned before the wide one.
