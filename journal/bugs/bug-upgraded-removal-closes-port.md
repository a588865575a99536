# A pending delete of 0.3.0 closes a boundary link (open)

**Found by** a model-made tester, on real processes.

**Symptom.** A flow's delete waits for its disconnected ingress switch during an upgrade from 0.3.0. The flow's boundary link is then `unconfirmed` until that switch returns.

**Cause.** That release stored no route label for a retiring path. The domain could not notice a reuse of the label, so `PortLoads` closes the port.

**Possible fix.** The parent could send the labels of each pending removal that a Hello lists. It has them only while the route has not failed, and a region would have to supply them too.
Opening the port without the label was rejected: if the route has failed and its label is issued again, the disconnected switch's packets reach another flow's destination.

**Test.** `StaleLabelTest.pendingRemovalWithoutALabelLeavesItsExitPortUsable` is expected to fail.
