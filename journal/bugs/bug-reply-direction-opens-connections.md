# The reply direction of a TCP flow reached every port of the other host

**Found by** a model-made review, on Open vSwitch with 0.5.0.

**How it showed.** With a bidirectional flow to port 22 of a station device, that device bound port 22 and connected to port 3389 of the control room's host.

**Cause.** The reply direction matches the source port alone, since the client's port is unknown.

**Fix.** A switch with such a flow drops segments that have SYN without ACK, in two entries that rank below all flows that match a destination port. The replies' entries moved below those, and a new leader
replaces the earlier ones without loss. OpenFlow 1.3 has no TCP flags, so this uses the ONF's extension, which Open vSwitch has. A switch that rejects the entries gets no such flow.

| Rejected | Why |
| --- | --- |
| Match ACK in the reply's own entries | A bare RST, as from a rebooted server, would be lost. |
| One entry above each reply | It would also drop the SYN of another flow whose client has that port. |
| The two entries on every switch | Each switch would need the extension. |

**Cost.** Two entries on such a switch. UDP has no such flag, and a flow with `allow_fragments` passes any fragments: both stay limits.

**Test.** `SynFilterTest`.
