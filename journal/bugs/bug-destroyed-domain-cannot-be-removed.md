# A destroyed domain or switch could never be removed

**Found by** a model-made tester, on real processes.

**Symptom.** The deletes of the flows that start in a destroyed domain stayed `pending`, and `network apply` refused the removal because of them. A dead switch with a flow between two of its own ports had the same effect.

**Cause.** Only a flow's source can release its paths, and a delete with paths counted as a use of their elements. Three more records had the same fault:

| Record | Fix |
| --- | --- |
| The parent's pending delete | A direction's paths count only if the next inventory keeps its source in the same child. |
| The domain's pending removal | Its paths count only if the next inventory keeps the ingress switch. Such a switch may still forward, so its endpoints cannot leave without it. |
| The next domains' hops, kept for a repair while the source is absent | A broken route whose flows are all deleted fails at once. |
| A recovering region's flow at an unread switch, whose delete it is never sent | A region ignores a flow whose source leaves it. The top group checks the request, and the domain the entry. |

The tester's report had only the first. The simulator showed the others, once a test ran every group's check before the first step, as the command does.

The first fix left it to the domain to keep the endpoints of a switch that stays. A model-made tester emptied its disks, and a delete then showed `deleted` while the switch forwarded. So the command also names those endpoints to the parent.

**Cost.** The parent takes the operator's word that a removed domain or an external domain's [removed switch](bug-carrier-delete-completes-while-forwarding.md) forwards nothing. A domain whose controllers are lost while its switches still deliver needs a quarantine first, or its links unplugged.

**Tests.** `EndpointChangeTest.destroyedDomainIsRemovedWithItsPendingDeletes`, `deadSwitchIsRemovedWithItsPendingDeletes` and `silentSwitchKeepsTheEndpointsOfAnUnconfirmedDelete`.
