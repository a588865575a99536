# Old disks went unnoticed while the later flows' switches were disconnected

**Fixed, except for the limits below.**

**Found by** reading the [fix for a false `drained`](bug-drained-before-recovery.md), and reproduced in the simulator. It was not run on real processes.

**How it showed.** Every group takes a backup, and a flow from a to b is then installed. The two switches at the ends of the link a-b lose their control connections, and every group restarts with its backup.
The link showed `drained` while the flow forwarded on it, and the flow was removed when the switches returned.

**Causes.**

- Only a child's first Hello could reject the log, and only by a later path version. New flows use up those versions.
- A hop was kept only if the child before it had rejected the log already. In the test, b's hop was removed while a, which had no ready switch, had sent no Hello.
- A region that had read none of its domains counted as an intact witness. So did a child that only repeated the position which this leader had given it.
- A domain lists an adopted flow before its switch is ready. Its region saw no progress in that survey, and removed the flow without asking its parent.

**Fix.** A log is *unverified* if a child that has lost state gets a session although no intact child has accepted the log. Each child is then marked (`Child.mayHaveLaterRules`) until it has read all its switches.

- An adopted flow that the log does not know counts as a rejection, like a later version. An intact log keeps a flow until its switch confirms the removal, and one intact child outweighs one rejection.
- Each Hello of a marked child can reject the log. The excess hops that begin at it stay, and its unread ports confirm no drain.
- A domain's unread endpoints go into `UnusedElements`, as under a log that began empty. An unknown flow there blocks only that domain, under every later leader, until a restore.
- A region keeps an unknown flow at an unread endpoint until the next survey.

**Measured** in the simulator: a chain of four domains with one later flow, and 60 random sets of disconnected switches that return in two steps. Runs that lost the flow, before and after:

| Every group has old disks | Without regions | With regions |
| --- | --- | --- |
| Nothing else happens | 48, 0 | 58, 0 |
| Three new flows are put meanwhile | 51, 0 | 60, 1 |
| The top group restarts before and after the switches return | 50, 0 | 58, 48 |

With empty disks and regions, the last two rows went from 2 to 1, and from 1 to 0.

**New flows took the lost route's label.** With regions, one run with new flows still lost the flow. The trace: the top group issued label 16 again, which no Hello had listed, since a region lists only
the routes that it has traced. The new route's probe followed the lost hop and timed out, and the failure of route 16 removed the lost path.
A leader now skips between 1/8 and 3/8 of its labels, once, when it marks its log unverified, or when a region loses state while the log records unused elements for it.
In 100 other random sets with three new flows, the runs that lost the flow went from 15 to 0 with old disks, and from 14 to 3 with empty disks. Two of the three were traced to the second limit below, and one of those had passed before.

**Limits.**

- With regions, only the leader knows that its log is unverified. The next one takes the regions for intact, and removes the flow.
  Recording a region's endpoints too would let one of its domains block it until a restore, after no more than a failover while the other regions are absent. Telling the two apart needs a new field in the log or the Hello.
- With regions and empty disks, a new flow's hop at a region's port ends the record that the port is unused. If that region then traces the lost route before the source's region reports the flow, the top group removes the hops.
  Marking each region that loses state under a log that began empty should keep them, but it would also keep deleted flows' hops beside a switch that never connects. It was not tried.

**Cost.** A power loss of all switches together with a new top leader also leaves the log unverified. Until a domain's last switch returns, its drain stays unconfirmed, each of its interior links keeps 1 kbit/s free,
and its neighbours keep the excess hops that begin at it. It connects again after each read. A switch that then has a deleted flow's entry, which tampering, its removal from the network or [a restore](bug-restore-then-power-loss.md) can leave, makes its domain wait for a restore.
No message or format changed. The fix also [kept deleted flows' hops](bug-absent-switch-keeps-deleted-hops.md) beside a switch that had never connected.

**Tests.** `UnverifiedLogTest`, in which `laterFlowOfARegionStaysAcrossFailovers` and `lostHopAtAPortOfANewFlowStaysAfterEmptyDisks` are expected to fail. `newFlowsDisplaceNoFlowOfLateSwitches` and `newFlowTakesNoLostLabelAfterEmptyDisks` cover the labels. In `UnconfirmedLogTest`: `linkBetweenUnreadSwitchesIsUnconfirmedWhenEveryGroupHasOldDisks` and `flowStaysWhenItsSwitchesReconnectToGroupsWithOldDisks`.

What this left open was closed by [one rule for lost state](../orphans.md), which replaced the mechanisms above.
