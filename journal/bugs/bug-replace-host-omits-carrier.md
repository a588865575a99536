# `replica replace --host` left an external carrier with the old address

**Found by** a model tester, on real processes.

**Symptom.** Two parent replicas moved to another host. When a third stopped, the carrier became unreachable.

**Cause.** `ReplicaReplacement` rewrote only the utility's `config.json` files, not `boundaries/`, and no command gave a carrier new addresses.

**Fix.** The command rewrites and names the boundary files. The carrier's `network apply --boundary` shows and writes the new `parents`.

**Rejected.** Copying all of the boundary's addresses, which would undo an operator's edits for a NAT at each apply. The carrier keeps
`applied-boundary.json` instead, and takes only the addresses that have changed since.

**Cost.** A directory of an earlier release has no such copy, so its first apply replaces edited addresses. It shows them before `--yes`.

**Tests.** `DeploymentTest.replacementOnAnotherHostUpdatesTheBoundaryFiles` and `externalDomainTakesMovedParentAddressesAndKeepsEditedOnes`.
