# Two kinds of flow lost packets within their rate

**Found by** a model-made review, on Open vSwitch with 0.5.0.

**How it showed.** With `one_plus_one` and no fault, 3,452 of 5,400 fragmented datagrams arrived while the flow was `ok`. With `host_mtu` 9000, a flow of 64 kbit/s passed none of 5 full packets.

**Cause.** The second copy of a last fragment opens a reassembly queue in Linux for 30 s, and the host refuses new queues at 4 MiB. A meter's least burst is one frame of 1,518 bytes.

**Fix.** A put of either kind gets 400, with the reason (`DeliveryRules`). A flow without a port always carries fragments, so it cannot have `one_plus_one` either. A stored flow of these kinds keeps forwarding,
and is still repaired, but shows as `refused` with `invalid_request`. The parent's inventory now has `host_mtu`, and each new leader checks the stored flows.

| Rejected | Why |
| --- | --- |
| One copy of each fragment | That breaks the promise of no loss in a cut, and OpenFlow 1.3 cannot tell a fragment without a port. |
| A burst of one `host_mtu` for every flow | A flow of 16 kbit/s would burst for 4.6 s of its reservation, and the queues' delay bounds assume under 1 s. |
| The check of stored flows in the gateways | A model-made tester found that a change of `host_mtu` then changed states without an event. |
| Removing the stored flows' entries, as for other invalid requests | An upgrade would stop traffic that mostly arrives. |

**Cost.** A `one_plus_one` flow of `any`, `icmp` or a protocol number must become one flow for each port, or lose its protection. With `host_mtu` 9000, a flow needs 90 kbit/s.

**Tests.** `DeliveryRulesTest`, `DeliveryRefusalTest`, `FlowApiTest.rejectsDuplicatedFragments`.
