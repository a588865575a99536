# A local flow stayed installed after its switch and that switch's neighbour had failed

**Found by** a model-made tester, on real processes.

**Symptom.** Two adjacent switches failed at once. A flow from one of them to a third switch of the domain stayed `installed` for good, on a link that was reported down.

**Cause.** Nothing reports the link between the two, so neither counts as dead or is fenced. A status releases the paths that it omits, so it waits for the switch or its fence.
Only flows that the parent had placed also got a report of the broken path, which releases nothing.

**Fix.** A local flow gets that report too while its ingress switch is disconnected and not dead. The parent refuses it with `domain_unavailable`. It has no cost.

**Rejected.** Taking a connected set of such switches for dead: a cut that separates half of a domain from its controllers would then fail the flows inside that half, which still work.

**Test.** `DisconnectedSwitchTest.localFlowFromOneOfTwoAdjacentFailedSwitchesIsRefused`.
