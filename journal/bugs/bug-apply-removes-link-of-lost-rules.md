# `network apply` removed a link that lost rules used

**Found by** a model-made tester, on real processes.

**Symptom.** A domain had lost its disks, and one of its switches was disconnected but forwarding. The removal of an interior link that two flows used was accepted, and cut them.

**Cause.** The check read only the logged legs. The rules of an unread switch, and those that lead to one, are not logged.

**Fix.** While the store has a switch with rules that it lacks, every element counts as used: a leg that starts at an unread switch can cross any link. Only such a switch can be removed, with its links, ports and endpoints.

**Cost.** After a loss of state, a dead switch blocks the domain's disruptive changes until it is replaced or removed. The refusal names it.

**Open.** A domain that has reached none of its switches since the loss looks like a new one, and accepts any change. The parent's check still protects its endpoints and boundary links.
Logging the parent's word that flows are missing failed, since such a domain opens no session. The command could pass that word on, which was not built.

**Test.** `EndpointChangeTest.linksOfLostRulesAtAnUnreadSwitchAreInUse`.
