# `network apply` removed a link that lost rules used

**Found by** a model-made tester, on real processes.

**Symptom.** A domain had lost its disks, and one of its switches was disconnected but forwarding. The removal of an interior link that two flows used was accepted, and cut them.

**Cause.** The check read only the logged legs. The rules of an unread switch, and those that lead to one, are not logged.

**Fix.** While the store has a switch with rules that it lacks, every element counts as used: a leg that starts at an unread switch can cross any link. Only such a switch can be removed, with its links, ports and endpoints.

**Cost.** After a loss of state, a dead switch blocks the domain's disruptive changes until it is replaced or removed. The refusal names it.

**Test.** `EndpointChangeTest.linksOfLostRulesAtAnUnreadSwitchAreInUse`.

## While no switch has answered

**Cause.** A domain that had reached none of its switches since the loss looked like a new one, and accepted any change.

**Fix.** The Welcome says whether the parent has paths in the child. A domain whose store has never read a switch then logs that each may have lost rules, which counts as above.
Until one answers, none is known to be dead, so a switch can be removed only together with all others. The mark changes nothing else, and ends when its switch is read.

| Rejected | Why |
| --- | --- |
| Log the parent's word from its first Commands. | Such a domain opens no session. It does get the Welcome. |
| Have the command pass the parent's word on. | A carrier applies its file without access to the parent. |
| Count every switch that was never read. | A new domain could not correct its network before its first connection. |

**Cost.** One field in the Welcome, and one write for each Welcome in that state.

**What remains.** With old disks, a domain that has reached no switch cannot know that they are old, and protects only what they list. Nor can one with empty disks before its parent's first Welcome.

**Tests.** `EndpointChangeTest.linksOfLostRulesAreInUseWhileNoSwitchIsConnected`, and the two that follow it.
