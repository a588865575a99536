# A VLAN tag chose the top queue

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** A host's frames of priority 0 with a priority tag queued ahead of BFD and took another domain's link down. A neighbour's tagged plan
probes cost a local flow of priority 7 two thirds of its packets. Tagged probes also escaped the limit on probe floods.

**Cause.** Open vSwitch matches a tagged frame by its inner EtherType, and no entry looked at the tag. The `tc` filters matched `protocol mpls_uc`, so
the frame fell into the default class, which was the top queue. The leader counted a probe towards a flood only if it could decode it.

**Fix.**

- One entry drops every tagged frame. It protects a network whose `tc` setup is still the old one.
- The filters read only the destination address, which the pipeline overwrites, and the default class is the lowest. This covers frames with an
  LLC/SNAP header, which OpenFlow cannot match.
- Open vSwitch pushes a label behind a SNAP header, and the next switch reads the header as a probe's label. A second entry drops that label.
- Every frame that a probe entry sends to the controller counts towards a flood, also a truncated one.

**Rejected.** Stripping the tag: `pop_vlan` needs a match on the tag, so each flow would need a second entry or another table. Carrying the tag: a
neighbour could then choose the VLAN on which a host receives the frame.

**Cost.** Two entries for each switch, and a masked match on `vlan_vid`. Hosts must send untagged frames, as the software switch always required.

**Tests.** `OvsQueuesIT.taggedFramesNeverEnterLink`, `ForwardingTest.floodOfTruncatedProbesGetsOwnProbeMeter`.
