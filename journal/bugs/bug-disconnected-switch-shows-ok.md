# Flows through a disconnected switch stayed `ok`

**Found by** a model tester, in a random history on Open vSwitch.

**Symptom.** `ovs-vsctl del-controller` on a source domain's exit switch ended its control connection and emptied its tables. For 60 s the flows
through it lost every packet, and showed `ok` and `forwarding`. So did the flows through a switch of the destination domain.

**Cause.** A loss is found by comparing two counters of a route. The disconnected switch had the first or the last one, or lay outside them,
and no audit could read its tables. Only a disconnected ingress switch made a flow `unknown`.

**Fix.** A domain reports each leg through a switch that has not been synchronized for 3 s, and a region relays that. A flow whose active path has
such a leg shows `unknown`, with the new cause `path_unverified`.

**Cost.** Flows through a disconnected switch that still forwards are `unknown` too, and so not `forwarding`. `ImpairedLeg` has a new field, which an earlier parent ignores.

**Test.** `InteriorVerificationTest.disconnectedSwitchMakesTheFlowsThroughItUnknown`.

A second model-made tester found that flows into a domain stayed `ok` for 20 s if all its switches fell silent at once. Those switches now count too, after at most 9 s:
`silenceOfAllSwitchesMakesTheFlowsIntoTheirDomainUnknown`. In one run a flow from that domain returned to `ok` for 1.9 s as the connections closed, because the count of unanswered pings started anew with the next switch. It now continues: `flowFromADomainWithSilentSwitchesStaysUnknown`.

## The flows did not move

Moving them at each disconnection would break the promise that a fault of the control plane moves no flow, so a move needs evidence of loss.

**Fix.** Each switch has an entry that returns a loopback token to its sender. The neighbours of a disconnected switch send one every second. After five rounds without an answer,
its legs count as lossy, and their flows move make-before-break. A flow that has no other path keeps its own, and stays `unknown`.

**Cost.** One entry on each switch. A switch that stays disconnected across the upgrade lacks it, and [is not checked](bug-flows-leave-switch-without-loopback.md).

**Limit.** A switch that keeps this entry and loses others is not found, nor one without a connected neighbour in its domain.

**Tests.** In `InteriorVerificationTest`: `flowLeavesADisconnectedSwitchThatHasLostItsTables`, `firstAndLastLegsLeaveADisconnectedSwitchWithoutTables`,
`flowThatNeedsADisconnectedSwitchWithoutTablesKeepsItsPath`.
