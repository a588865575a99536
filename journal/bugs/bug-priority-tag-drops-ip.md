# IP packets with a priority tag were dropped

**Found by** a model-made review, on Open vSwitch: 0 of 10 packets arrived, and their flow showed `ok`.

**Cause.** One entry [drops every tag](bug-frames-choose-their-queue.md) that no endpoint or stream names. In IEEE 802.1Q, a tag with VLAN 0 names no VLAN, and station devices use it to mark their priority.

**Fix.** Two entries on each switch with an endpoint, for IPv4 and for ARP, remove that tag and output the packet to `OFPP_TABLE`. It is then matched, metered and queued as an untagged one. They have a cookie, so that a packet is not counted twice among an access port's frames.

| Option | Result |
| --- | --- |
| A twin of each ingress entry | Doubles the writes of a reroute, and the entries. |
| All flows behind classifiers | Two more entries for each plain flow, and every entry changes its table at the upgrade. |
| A new first table | A switch cannot shift its tables at once, so the upgrade would need two pipelines. |
| The XDP filter removes the tag | A device that strips tags itself hides them from it, and only Linux has it. |
| **Output to `OFPP_TABLE`** | Chosen. The upgrade only adds entries. |

**Cost.** OpenFlow 1.3 guarantees that output only to a packet-out. Open vSwitch accepts it in an entry, and the software switch now does, once for each frame. A switch that rejects it forwards as before, and raises `switch_rejected_change`. It is not asked again until its next synchronization.

**Tests.** `AccessPortTest`; on Open vSwitch, `OvsQueuesIT.priorityTagIsRemovedAndSelectsNoQueue`.
