# `certificate install` undid a revocation

**Found by** a model-made tester, on real processes.

**Symptom.** The utility revoked a carrier's replica between `certificate sign` and the carrier's `certificate install`. After the install, the revoked replica rejoined its group.

**Cause.** The install copied the signing's `crl.pem` over a later one, and a running process loaded any list that its authority had signed.
The reverse order had a fault too. The install wrote a later list only to the signed processes, so the new OpenFlow authority certified the revoked replica, whose directory had the earlier one.

**Fix.** An authority never removes an entry, so a list is older than one that has all its entries and more. The install writes the latest list of the same authority to all directories of the master copy.
A running process keeps its list instead of an older one, and still loads the other files.
A new OpenFlow authority, also that of `certificate rotate-openflow-authority`, leaves out a replica that any peer's list revokes, and that command names them.

Dates do not order the lists, since they have only seconds. Nor does the number of entries: a master copy that was restored from a backup can sign a shorter list with a new revocation, which must take effect.

**Cost.** Copying back an earlier `crl.pem` takes effect only at a restart. A process cannot detect an older list at its start, so a carrier must put each list into its master copy too.

**Tests.** `RevocationTest.installKeepsALaterRevocation`, `newOpenFlowAuthorityOmitsAReplicaThatOnlyItsPeersListRevokes` and `installAppliesTheRevocationsThatItBringsToAllProcesses`, and `CredentialsTest.olderRevocationListUndoesNoRevocationAndBlocksNoRotation`.
