# An element with an untraced path showed `drained`

**Found by** a model-made tester, on real processes.

| Trigger | Cause |
| --- | --- |
| A flow moved after the backup, and one of its domains was absent at the restore. | A drain's progress counted only the paths that the group knew. |
| A region lost its disks while a flow's source domain was absent. | The same |
| A domain lost its disks while a flow's ingress switch was disconnected. | It confirmed a shared SRLG with the legs that it knew. |

In the first case, cutting the `drained` link stopped the flow.

**Fix.** During a recovery, a child is unconfirmed if it has a retained hop or an unread port on a drained link. If it or one of its legs is drained, anything unresolved in it counts.
A domain does not confirm an SRLG of its links while a switch is ahead of its log.

**Cost.** Such a drain stays `draining` until the absent child or switch returns, even if nothing uses the element.

**What-if** had the same mistake, and listed no flow for such an element. An assessment now names the same children in `CutAssessment.untraced_domains`, with each domain that
sets `PlanReport.is_incomplete` for a shared SRLG or its own risk. The gateway then answers 503, and lists the contingency without an assessment. A liar can cause that for those two kinds of risk.

**Lead, not confirmed.** An absent domain was suspected to block the drains of unrelated elements. `absentDomainBlocksNoDrainOfAnUnrelatedLink` passes without a change to that check,
for an interior and a boundary link, with and without regions. The absent domain's own boundary links and every shared SRLG do wait for it.

**Tests.** `UntracedPathTest`, whose first three tests are these cases.
