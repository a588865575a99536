# Preemptions kept thousands of entries out of a plan

**Found by** bisecting full-size runs of `wolders` `fiber-cut`. The fix of [the order of repairs](bug-repair-order.md) caused it, and no release had it.

**Symptom.** The reroute p99 rose from 0.31 s to 2.0 s.

**Cause.** Each flow that joined the full plan evicted up to 2,048 entries. Under the workload's changes some were always out, and the cut had to negotiate them.

**Fix.** At most 64 are out at a time. The p99 was then 0.32, 0.38 and 0.93 s, the last on a contended host.

**Cost.** A flow that needs more evictions stays refused in the plan, although its priority is higher. A complete fix needs domains to name the entries on their full links.

**Test.** `RepairOrderTest.preemptionLeavesMostOfAPlanReady`. The case of the wide flow beside it is expected to fail.
