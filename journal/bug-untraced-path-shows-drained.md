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

**Not fixed.** A what-if still omits the untraced paths.

**Tests.** `UntracedPathTest`, whose first three tests are these cases.
