# One dead switch froze all routes of its child

**Found by** a model-made review of the documented limits.

**How it showed.** After a power loss or a restore, one switch of a domain stayed dead. No flow joined any earlier route from that domain or its region,
and the hops kept the rates of lost flows, until the switch returned or was removed.

**Cause.** An unread ingress switch may forward paths that no survey lists. The parent assumed that those could use any route from its child.

**Fix.** The neighbours of a dead switch drop its packets, and its domain never adopts a leg across that fence. A Hello now says whether all its unread switches are fenced.
`UncertainSources` then keeps only the routes and hops that start at such a switch's own boundary ports. A region says the same if those ports all leave the region.
The logged paths that cross the fence are released, although their flows still wait for the switch. Without that, a region's routes stayed frozen, since a region confirms no flow at an unread switch.

**Cost.** One field in the Hello, and one more Hello if the fence follows the first.

**What stays frozen.** All routes from a child with a switch that is only disconnected, since its links carry traffic, and from a region whose dead switch has a link to another of its domains.

**Tests.** `FrozenRouteTest.deadSwitchFreezesNoRouteBeyondItsFence...`, with two and three tiers.
