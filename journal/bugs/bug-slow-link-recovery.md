# A replica behind a slow link never recovered

- **Found by** a model-made tester.
- **Symptom:** at 1 Mbit/s, a replica received 7 MB in 60 s for a snapshot of 1.1 MB, and was not ready.
- **Cause:** a call of up to 2 MiB had 5 s, whatever its progress, and each retry started again.
- **Fix:** the timeout counts from the last progress. The sender's writes do not show enough, since buffers take the whole request, so the receiver
  reports progress every 100 ms.
- **Rejected:** smaller snapshot chunks, since a log entry of 1 MiB cannot be split.
- **Cost:** a new type of frame, which a fast link never carries.
- **Test:** `RecoveryTest.leaderRepairsAnEmptyDiskOverASlowLink`.
