# A full disk did not stop a replica that received a snapshot

- **Found by** a model-made tester.
- **Symptom:** the replica stayed healthy, and the leader sent it the snapshot 526 times in 35 s.
- **Cause:** an exception in a peer's request became a refusal. So did a failure to write a term or a vote. Each attempt also left its partial file.
- **Fix:** after any such exception, and before it stands for election, the replica writes a probe file, and exits if that fails. A new transfer deletes the partial files.
- **Cost:** a write of 64 KiB, without `fsync`, for each election.
- **Test:** `DiskFaultTest.followerWhoseFullDiskFailsARequestStops`.
