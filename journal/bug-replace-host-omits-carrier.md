# `replica replace --host` leaves an external carrier with the old address

This bug is open. **Found by** a model tester, on real processes.

**Symptom.** Two parent replicas moved to another host. When a third stopped, the carrier became unreachable.

**Cause.** `ReplicaReplacement` rewrites only the utility's `config.json` files, not `boundaries/`, and the command does not name the carrier.

**No fix was tried**, for lack of time. It also needs a way for the carrier to apply new addresses.

**Test.** `DeploymentTest.replacementOnAnotherHostUpdatesTheBoundaryFiles` is expected to fail.
