# Flows into a domain without controllers stayed `ok`

**Found by** a model tester, on Open vSwitch.

**Symptom.** All replicas of a domain were killed, and a link inside it was cut. For 45 s the flows that ended there lost every packet, and showed `ok`
and `forwarding`.

**Cause.** Only an unreachable source made a flow `unknown`. The neighbours' counters verify a transit domain, but only the destination's domain
observes the last leg.

**Fix.** A route that ends in a child that has had no session for longer than a failover counts as unverified, like
[one through a disconnected switch](bug-disconnected-switch-shows-ok.md), and a region reports such legs. Its flows show `unknown`, with `path_unverified`.

**Cost.** They are `unknown` although they may forward. While a child is absent, its parent scans the routes every 0.5 s.

One run of `wolders` `fiber-cut-domain-pause` then passed the independent checker with a p99 of 7.9 s. Release 0.3.0 took 5.6 s on another machine; the scans' share is not measured.

**A regression of the first version.** After a restart with 120,000 flows, every child counted as silent before the first could connect, and each Hello then scanned all flows. The 40 Hellos took 6 to 8 s
in three runs, and in two of them all sessions timed out. A destination now counts only once some child has reported, and a Hello without findings causes no scan of its own.
They then took 1.9 s in one run. Only `wolders` `fiber-cut-parent-down` shows this, since the simulator has no CPU time.

**Test.** `InteriorVerificationTest.domainWithoutControllersMakesTheFlowsThatEndThereUnknown`.

**Limit.** Nothing reports the cut, so these flows are neither repaired nor switched to their standby until the domain returns.
No controller can fix that with this pipeline. A packet on the last leg ends at a host or at that domain's controllers, so every other controller has the same inputs with the cut as without it.
One that moved the flow would thus also move it without the cut, which `FailStatic` forbids, and onto a standby that may be the cut one. A new path needs rules that only the absent domain can write.
