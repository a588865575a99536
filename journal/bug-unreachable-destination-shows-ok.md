# Flows into a domain without controllers stayed `ok`

**Found by** a model tester, on Open vSwitch.

**Symptom.** All replicas of a domain were killed, and a link inside it was cut. For 45 s the flows that ended there lost every packet, and showed `ok`
and `forwarding`.

**Cause.** Only an unreachable source made a flow `unknown`. The neighbours' counters verify a transit domain, but only the destination's domain
observes the last leg.

**Fix.** A route that ends in a child that has had no session for longer than a failover counts as unverified, like
[one through a disconnected switch](bug-disconnected-switch-shows-ok.md), and a region reports such legs. Its flows show `unknown`, with `path_unverified`.

**Cost.** They are `unknown` although they may forward. While a child is absent, its parent scans the routes every 0.5 s.

**Test.** `InteriorVerificationTest.domainWithoutControllersMakesTheFlowsThatEndThereUnknown`.

**Limit.** Nothing reports the cut, so these flows are neither repaired nor switched to their standby until the domain returns.
