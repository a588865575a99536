# A pinned diverse flow never regained a path that the parent had not recorded

**Found by** a model-made tester, on real processes.

**Symptom.** A link was cut while pinned flows were installed. After its repair, 3 of 105 stayed `refused` as `pinned`, with one path. So did a flow that had been
reoptimized after the backup, and whose standby was down at the restore.

**Cause.** The placement was recorded with its one live path. No path counted as lost, so no update ever started.

**Fix.** Such a flow keeps its path, and the parent searches for any partner. That completes the placement.

**Cost.** The partner may differ from the path that failed.

**Tests.** `UntracedPathTest.pinnedFlowsRegainAPathThatFailedDuringTheirInstallation`, `pinnedFlowRegainsAStandbyThatARestoreHasForgotten`.
