# An element that carried a flow showed `drained` before a recovery had started

**Found by** a model-made tester, on real processes.

| Trigger | Result |
| --- | --- |
| The top group returned with empty disks, and raised `parent_state_lost`. | A link with a flow was `drained`, and its what-if listed no flow. |
| A region returned with empty disks while its domains were down. | The link between them was `drained`. |

Cutting the link stopped the flow in both cases.

**Cause.** The [fix for untraced paths](bug-untraced-path-shows-drained.md) applied only during a recovery. The top group starts one only after a restore, and a region only after a child's answer.

**Fix.** Outside a recovery, `UnconfirmedLog` lists the children for drains and what-if. A child has not confirmed the log if it has had no session with this leader, awaits a restore,
or keeps hops that exceed the log. Under a top group whose log began empty, neither has it for a port whose switch it has not read.

- A link is unconfirmed if neither end has confirmed the log, if one end awaits a restore, or if an excess hop enters by it.
- A domain, or a leg of it, is unconfirmed if that child has not confirmed the log.

**Rejected.** Counting every child without a session would block the links to a domain that is only down. Counting every child once one rejects the log would let a liar block every drain.

**Cost.** A new leader cannot tell old disks from intact ones. If a domain has been absent since the election, its own drain stays `draining`, and the what-if of its failure gets 503.
So do a link between two such domains, and a shared SRLG with such a link. The known flows still move. No message or format changed.

**Limit.** If the group and both ends of a link all have old disks, and the switches at both ends are disconnected, nothing shows the loss.
That is [fixed for the case](bug-old-disks-behind-disconnected-switches.md) that no child is intact.

**Test.** `UnconfirmedLogTest`: the 11 cases that came with the fix fail without it.

**A regression of the fix,** found by a model-made tester: in a new deployment, a port that had never been up on a late switch kept drains unconfirmed without a bound.
Only a port's token showed that its switch was read. A report that it is down now does too. Test: `UnconfirmedLogTest.linkThatWasNeverUpIsConfirmedOnceItsSwitchesAreRead`.

## An interior link

With old disks at the group and both ends, a boundary link between disconnected switches is unconfirmed beside intact groups too, as `linkBetweenUnreadSwitchesIsUnconfirmedBesideIntactGroups` shows without a change.
A model-made review of that case found the same mistake inside a domain: its answer to a drain counted only the legs that it knew. With old disks and one or both switches disconnected, a link with a lost flow had neither a leg nor a reservation.

**Fix.** The answer counts the element as held while a switch is ahead of the log, or while both ends of one of its links are unread. A fenced switch does not count, here or for a shared SRLG.

**Cost.** After any failover of a domain, the drain of a link between two disconnected switches stays `draining` until one is read.

**Tests.** `interiorLinkOfALostFlowIsInUseUntilItsSwitchesAreRead`, `deadSwitchKeepsNoInteriorLinkInUseAfterLostDisks`.
