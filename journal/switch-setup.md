# The setup of Open vSwitch, and its check

**Problem.** A model-made review ran the manual's commands on interfaces with a physical one's defaults. With receive offload on, an 8,000-byte TCP message took 842 ms instead of 0.6 ms,
because the userspace datapath drops merged frames. A host could also open a connection to the switch's link-local address. The lab had neither fault: a veth pair has that offload off, and the lab disables IPv6.
No test ran the manual's commands, and OpenFlow shows none of these settings.

## The IP stack

The userspace datapath reads a packet socket, so the kernel processes every frame too.

| Option | Result |
| --- | --- |
| `disable_ipv6` alone | Closes the reported case. IPv4 datagrams still arrive. |
| `rp_filter` too | Not tried. From memory, it passes broadcasts from 0.0.0.0. |
| An nftables `netdev` chain | Not tried. It should be complete, but needs another package, and a firewall's reload flushes it. |
| `tc ... matchall action drop` | The test kernel has neither module. |
| **`clsact` with a one-instruction BPF filter** | Chosen. It needs only iproute2, covers every protocol, and runs after the packet socket has its copy. Open vSwitch manages the `ingress` qdisc itself, but leaves `clsact` alone. |

`disable_ipv6` stays, so that the kernel sends nothing of its own. The shaper of a physical link now also counts framing and padding; without that, short frames would queue in the interface, which has no priorities. That was not tried on hardware.

## The check

`switch check` runs on the host, because only there are the settings visible. It reads the sizes of the running daemon's sockets with `ss`, since the defaults say nothing about a daemon that started before they were raised.
No design enlarges those from outside through a supported interface, so the remedy is a drain and a restart.

Its remedies are commands. `SwitchSetupIT` runs them on a default bridge and on one that has drifted, and expects a second check to find nothing but the machine's buffer sizes, which a test may not change.
The same test extracts the manual's commands, runs them, and counts TCP retransmissions and the datagrams that reach the switch. Without the two new commands, both counts are above zero.

The check does not run by itself, and knows only the manual's form of each setting: an equivalent firewall rule counts as a fault.
