# `restore` accepts the backup of another group

**Found by** a model-made tester.

**Symptom.** The command exited with 0. The domain then stayed unreachable until its own backup was restored. Forwarding continued.

**Cause.** Only a starting replica compared the group in its directory with its configuration.

**Fix.** `ReplicaStorage.restore` compares them too, and leaves the directory empty.

**Test.** `ReplicaStorageTest.refusesToOverwriteOrToReadOtherFiles`.
