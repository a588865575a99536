# A backup of a damaged store was silently incomplete

- **Found by** a model-made tester, who flipped one bit in the open segment of the parent's running leader.
- **Symptom:** `bulkhead backup` exited with 0. Its restore removed 5 of 6 flows that were installed before the backup.
- **Cause:** the backup took any unreadable frame for a write in progress, and kept what came before. A backup of a domain or region verified nothing, and Ratis cuts a restored log at the damage.
- **Fix:** a backup fails unless one of ten attempts reads the store to its end. For Raft it verifies its copy: checksums, no gap, and no bytes after the last entry, which Ratis ignores when a length is wrong.
- **Cost:** a replica that was killed within a write must be started before its backup. A backup of a domain or region needs temporary space for a copy beside its file.
- **Tests:** `DiskStoreTest.refusesToBackUpAStoreWhoseLaterWritesAreUnreadable` and `ReplicaStorageTest.refusesToBackUpADamagedFile`.
