# A pending delete of 0.3.0 closes a boundary link

**Found by** a model-made tester, on real processes.

**Symptom.** A flow's delete waits for its disconnected ingress switch during an upgrade from 0.3.0. The flow's boundary link is then `unconfirmed` until that switch returns.

**Cause.** That release stored no route label for a retiring path. The domain could not notice a reuse of the label, so `PortLoads` closes the port.

**Fix.** The parent or region answers the pending removals of a Hello with the leg and the label of each of their paths. The domain logs the labels that it lacks, and opens the port.

**Cost.** One field in the first Commands of a session.

**Open.** If the route has failed too, no store has its label, and the port stays closed. Opening it was rejected: if the label is issued again, the disconnected switch's packets reach another flow's destination.
Two more designs fail, by reasoning. Reserving the labels that 0.3.0 may have issued reserves all, since its counter can wrap without a trace.
Dropping the stale packets inside the domain needs the label too, since other flows share their leg's entries, and the ingress switch itself may have the port.

**Tests.** `StalePathTest.parentSuppliesTheLabelOfAPendingRemoval`. `StaleLabelTest.pendingRemovalWithoutALabelLeavesItsExitPortUsable`, whose parent supplies none, is expected to fail.
