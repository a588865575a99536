# A carrier's flow showed `deleted` while it forwarded

**Found by** a model-made tester, on real processes.

**Symptom.** A carrier's controllers were down, or its ingress switch was disconnected, so a delete stayed `pending`. The utility's `network apply` then removed the source endpoint. The flow showed `deleted`, and delivered every frame until the carrier returned.

**Cause.** The command tells the parent which endpoints [leave a switch that stays](bug-destroyed-domain-cannot-be-removed.md). It took them from each domain's running inventory, which the utility cannot read for an external domain.

**Fix.** An endpoint that leaves an external domain counts as one of a kept switch, unless the stored `network.json` has it on a switch that the new file lacks.
The plain difference of the two files would not do: it is empty if the operator has edited the stored file itself.

**Cost.** While such a delete is pending, the utility can remove the endpoint only with its switch or its domain.

**Test.** `NetworkUpdateTest.externalEndpointTakesItsPendingDeletesAlongOnlyWithItsSwitch` covers the command, and `EndpointChangeTest.silentSwitchKeepsTheEndpointsOfAnUnconfirmedDelete` the parent.
