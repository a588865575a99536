# `replica replace` failed halfway after an interrupted `network apply`

**Found by** a model-made tester, on real processes. No release has it.

**How it showed.** An apply that added domains was killed. A replace in any group then revoked the replica's key, and exited with `admin-east/config.json: no such file or directory`.

**Cause.** An earlier fix writes a new administrator's configuration last, and the replace read the configuration of every directory with credentials.

**Fix.** The replace skips a directory without one. A repeated apply writes it. The other users of `listProcessNames` read no administrator's configuration.

**Test.** `DeploymentTest.replacesAReplicaAfterAnInterruptedAdditionOfADomain`.
