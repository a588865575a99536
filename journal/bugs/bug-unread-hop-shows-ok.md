# A flow through an unread switch showed `ok` after its domain lost state

**Found by** a model-made tester, on real processes and Open vSwitch.

**How it showed.** A flow to a disconnected switch showed `unknown`. Its domain then started with empty disks, or from a backup that was behind its switches.
The flow showed `ok`, also 40 s after its access port had failed and with no frame delivered. In the simulator, so did a flow that only crosses the domain, and one whose entry switch is the unread one.

**Cause.** A domain reports the legs that cross a disconnected switch by their IDs. It cannot adopt a hop that starts at an unread switch or leads to one, so it has no leg to report.
The parent kept the route, as it should, and took the absence of a finding for health.

**Fix.** The parent or region notes the leg of each hop in use that a child's Hello lacks at an unread port, and adds these legs to the child's findings as unverified.
The child sends another Hello when it has read a switch, which replaces them. A region relays them like any finding. No message or stored record has changed.

**Rejected, by reasoning.** The domain could report its retained hops. It knows neither their leg IDs nor any hop of an unread entry switch, and a region that has lost state too could not relay them.

**Cost.** The note is by leg. If a hop is in fact absent from a partly adopted switch, the other flows on its leg show `unknown` too, until the child's next Hello.

**Test.** `UnreadHopHealthTest`, with two and three tiers, a region that loses its disks too, and a new leader of the parent.
