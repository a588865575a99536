# `restore` accepts a backup of another deployment

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Found by** a model-made tester, as a lead.

**Symptom.** The command exits with 0 for the backup of a group with the same name in another deployment. What the group then does was not tested.

**Cause.** A domain's or region's backup names only its group. `restore` does not check the origin of a parent's backup either.

**No fix was tried.** A check needs an identifier of the deployment in the backup, which changes a stored format. The certificate authority and the network both change during a deployment's life.

**Test.** `RestoreIT.rejectsTheBackupOfAnotherDeployment`, which is expected to fail.
