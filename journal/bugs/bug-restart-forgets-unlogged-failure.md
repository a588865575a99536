# A source never selected its standby after an early restart of the parent

**Found by** a model-made review of [the routes that are ending](../route-retirement.md), and reproduced in the simulator.

**Symptom.** A source was cut off from its parent just before a route failed, and missed its neighbour's notice. If the parent restarted within 200 ms, the flow stayed down beside a working standby until the source had a session again.

**Cause.** An unacknowledged failure was logged after 200 ms, on the assumption that the flow's record keeps the path until then. But a flow that is or becomes `refused` is written at once. The new leader knew neither the route nor its failure, so it asked no domain to repeat the notice.

**Fix.** The append that writes a flow also writes its unacknowledged failure. A flow with a later commit is exempt, since new paths need an answer that the source gives only after the notice.

**What remains.** A commit that only withdraws paths needs no answer, so one in the same 200 ms still hides the failure.

**Cost.** One write and one delete for each failed route with a flow that is refused before its source acknowledges.

**Test.** `AbsentSourceTest.isolatedSourceSelectsItsStandbyIfTheParentRestartsRightAfterTheFailure`; all four cases failed before.
