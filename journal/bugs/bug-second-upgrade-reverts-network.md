# A second upgrade went back to the network of the first

**Found by** a model-made tester, on real processes.

**Symptom.** A deployment of 0.3.0 was upgraded, taken back to its backups, given an endpoint and a flow, and upgraded again. The parent dropped that flow.

**Cause.** The first upgrade gave each replica's `inventory.pb` a [revision](bug-forgotten-network.md). Release 0.3.0 never writes that file, and stores its inventories
without one, so the stale file outranked the store.

**Fix.** A replica that finds that an earlier release was the last to run in its `data/` clears the file's revision before it opens the store.
An earlier release's backup that was just restored does not count, so it still undoes no change of the network.

**Limit.** A replica that never ran after the way back keeps its file. That matters only if `network apply` had changed its group between the upgrade and the way back.

**Tests.** `NetworkUpdateTest.storeOfAnEarlierReleaseOutranksTheFiles` and `networkOutlastsADomainsBackupOfAnEarlierRelease`.
