# Preemptions kept thousands of entries out of a plan

**Found by** bisecting full-size runs of `wolders` `fiber-cut`. The fix of [the order of repairs](bug-repair-order.md) caused it, and no release had it.

**Symptom.** The reroute p99 rose from 0.31 s to 2.0 s.

**Cause.** Each flow that joined the full plan evicted up to 2,048 entries. Under the workload's changes some were always out, and the cut had to negotiate them.

**Fix.** At most 64 are out at a time. The p99 was then 0.32, 0.38 and 0.93 s, the last on a contended host.

That limit refused a wide flow of high priority, so a flow now evicts further entries until their bandwidths add up to its own. This was not measured at full size.

**Cost.** A flow stays refused in the plan, although its priority is higher, if those that it evicts are not on the full link. They are now [spread over the legs](bug-plan-overtakes-urgent-flow.md). A complete fix needs domains to name the entries on their full links.

**Test.** `RepairOrderTest.preemptionLeavesMostOfAPlanReady`. `wideFlowThatIsAddedToAFullPlanTakesTheCapacityOfManyLowerPriorities` has the wide flow.

## A flow that joined while 64 entries were out

**Found by** the test of two wide flows, `wideFlowsThatAreAddedTogetherTakeTheCapacityOfLowerPriorities`. One stayed refused in the plan, and so at the cut.

**Cause.** A flow evicts once in an epoch, and the refusal at the limit counted as that turn.

**Fix.** It no longer counts. When the evicted entries resume, the 64 most urgent of those refusals are planned again; the auditor renews the others.

**Cost.** Up to 64 planned refusals are out for one negotiation after each round of evictions, and a plan under steady changes has its 64 entries out more often. Not measured at full size.
