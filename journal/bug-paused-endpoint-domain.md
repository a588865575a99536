# A damaged flow that ends in a paused domain stayed pending for 3 s

**Found by** the lab, in `wolders` `fiber-cut-domain-pause`; a model-made review named the cause.

**Cause.** A disconnected domain has 1.5 s to return before its flows are refused. A paused one keeps its connection, so each round waited for the endpoint timeout of 3 s.

**Fix.** Once a domain has applied no command for 1.5 s, beyond the congestion of all domains, the damaged flows that end in it are refused. Their updates continue, so no timeout is shorter.
A region is exempt, because it may be waiting for a child.

**Cost.** Such a flow shows `refused` briefly if its domain answers after 1.5 to 3 s.

**Test.** `RerouteBoundTest.flowToPausedDomainIsReroutedOrRefused`. At full size the flows that only cross the domain [still take longer](bug-slow-large-reroutes.md).
