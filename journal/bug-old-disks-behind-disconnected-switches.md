# Old disks go unnoticed while the later flows' switches are disconnected

**Open. No fix was tried.**

**Found by** reading the [fix for a false `drained`](bug-drained-before-recovery.md), and reproduced in the simulator. It was not run on real processes.

**How it shows.** Every group takes a backup, and a flow from a to b is then installed. The two switches at the ends of the link a-b lose their control connections, and every group restarts with its backup.

- The link's drain progress lists no unconfirmed domain, which means `drained`, while the flow forwards on it. That lasted for all 150 s of a run.
- Within 15 s of the switches' return, the flow no longer forwards. This is a further case of the [unnoticed loss](bug-unnoticed-parent-loss.md), for a flow between domains.

The link stays unconfirmed and the flow forwards if no switch is disconnected, or if all are. So it did in one run in which the backups had another flow through the link.

**Cause, from the code.** Only a path version in a switch shows that all logs are old (`ForeignRules.hasLaterVersion`), and the domains open their sessions without the disconnected switches.
`UnconfirmedLog` counts an unread port only if the top group's log began empty. The removal was not traced.

**Tests,** in `UnconfirmedLogTest`. `linkBetweenUnreadSwitchesIsUnconfirmedWhenEveryGroupHasOldDisks` and `flowStaysWhenItsSwitchesReconnectToGroupsWithOldDisks` are expected to fail.
`oldDisksAreDetectedWithNoSwitchOrEverySwitchIsolated` is their control.
