# `replica replace` failed in a carrier's directory

- **Found by** a model tester, on real processes.
- **Symptom:** the command failed with "authority/ca.pem: no such file or directory", so a carrier could not move a replica.
- **Cause:** it always revoked the old key, which only the utility's authority can do.
- **Fix:** in a carrier's directory it writes a signing request and the new addresses, and tells the operator to have the utility revoke the old key.
- **Test:** `DeploymentTest.replacementInAnExternalDomainWritesASigningRequest`.
