# A carrier's rotation of one key got its other certificates revoked

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Found by** a model tester, on real processes.

**Symptom.** A carrier rotated one key, and the utility signed `requests/*.csr`. `certificate install` failed, and `revoke-superseded` then revoked the
certificates of the carrier's other processes.

**Cause.** Answered requests stayed in `requests/`. Signing them again issued certificates that could not be installed, but superseded those in use.

**Fix.** `certificate rotate` deletes the requests that have no outstanding key. Deleting them in `install` would miss those that an earlier release left.

**Test.** `DeploymentTest.rotationInAnExternalDomainLeavesOnlyOutstandingRequests`.

**Limit.** `certificate sign` still signs a copy of an old request that the utility has kept.
