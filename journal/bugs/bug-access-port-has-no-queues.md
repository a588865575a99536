# Urgent frames waited behind bulk traffic at an access port

**Found by** a model-made review, on Open vSwitch: one permitted burst of a flow of priority 0 delayed GOOSE by 36 ms at a port of 100 Mbit/s.

**Cause.** The userspace datapath passes no queue to the kernel. A link classifies by a destination address that the pipeline overwrites, but a delivered frame needs its real one. So the setup gave access ports no queues. A flow within one switch also set no queue.

**Fix.** A delivered IP packet of priority 0 to 5 has its queue's address as its source, which the switch writes anyway. An eBPF filter at the port's egress selects the queue by it, and restores the gateway's address. Other frames take queue 1.
The setup gives access ports the queues of links, and `switch check` requires them on physical ports.

The packet's queue is known at its last switch only by its destination address, so each endpoint and multicast receiver has two more entries. The former entry marks the lowest queue, so a neighbour gains nothing by evading those. A full switch may reject them, and still delivers.

| Other mark | Why not |
| --- | --- |
| An outer VLAN tag | It would suit Ethernet streams too. But a port without the filter, as during an upgrade, would deliver frames that no device accepts. |
| The DSCP | It overwrites what the host sent, and no filter can restore that. |
| The source address, without restoring it | A station's switch forgets the gateway's address, and floods the packets to it. |

**A mistake.** The queues first held 5.5 s, as a link's do. A model-made tester overloaded one access port, which admission permits. Its queue filled the daemon's one sending socket, and other ports lost 6 to 13%. A limit of 2 MB [was a mistake too](bug-access-queues-drop-frames.md).

**Upgrade.** A LAN's exit entries wrote the source address, and the entries before them do now. A new leader writes those first, so no packet leaves with its sender's address.

**Cost.** The two entries. A port without the filter shows its devices two further source addresses.

**What remains.** An Ethernet stream is delivered byte for byte, so it has no mark. On Open vSwitch, those of all priorities share queue 1 at an access port.

| Option for streams | Why not |
| --- | --- |
| A fair queue in place of queue 1, so that a sparse stream passes a bulk one | The test machines' kernel has none of `fq_codel`, `fq`, `sfq`, `drr` and `qfq`, so it could not be tested. It would not serve by priority either. |
| The frame's `pcp` | It must stay as it was sent, and need not match the flow's priority. An untagged stream has none. |
| A filter for each stream's address | No controller reaches the host's `tc`. |

The outer tag would work if the filter were a condition of delivering such streams, which breaks them during an upgrade.

**Tests.** `AccessPortTest.deliveredPacketHasTheQueueAndTheMarkOfItsClass`; on Open vSwitch, `OvsQueuesIT.accessPortServesPrioritiesInOrder` and `SwitchSetupIT`. No test has a physical port. `OvsQueuesIT.accessPortServesEthernetStreamsInOrder` is expected to fail.
