# `network apply` moved a gateway out of its LAN

**Found by** the model-made [substation check](../substation-check.md).

**Symptom.** A typing error in `gateway_ip` was applied in service, and the LAN's devices got no ARP reply.

**Cause.** Every change of `gateway_ip` counted as harmless to flows.

**Fix.** One that leaves the `prefixes` is refused while a flow uses the endpoint. Rejecting such an address in the network file was not chosen: it works with an on-link route on each device, and deployments may have one.
A wrong address inside the prefixes cannot be told from an intended one.

**Test.** `InventoryUpdateTest.gatewayThatLeavesItsLanIsDisruptive`.
