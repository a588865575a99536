# A plan ignored an applied latency

**Found by** a model-made test of the operator's tools on Open vSwitch.

**Symptom.** `network apply` raised the latency of an unused interior link from 1 to 50 ms. After a cut, a plan moved 60 of 60 flows with a bound of 5 ms onto it, and they showed `ok` and 1.5 ms.

**Cause.** The domain removed plans' legs only for disruptive changes, and the parent sent its old entries to the domain's new session.

**Fix.** The end of a child's session has all entries with new paths in it negotiated again, since they are [holds](../plans-as-holds.md).
An entry is also negotiated again when an inspection corrects the SRLGs of the path that it keeps. Doing that at the child's new session would be too early, since the inspection follows 2 s later.
Removing the legs in the domain would not do: an entry can share a route with live flows, whose legs must stay.

**Test.** `PlanInventoryTest`.
