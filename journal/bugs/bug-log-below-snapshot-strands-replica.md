# A corrupt entry below the snapshot left a Raft replica unready

**Found by** a model-made tester that corrupted disks under real processes.

**Symptom.** One bit flipped in an entry of the open segment that the snapshot covered. The replica never became ready, and logged `gap between entries` about 30 times a second.

**Cause.** Ratis ends the log before a corrupt entry. It purges only closed segments below a snapshot, so no append could follow the open one. The check at the start looked only above the snapshot.

**Fix.** A log that ends below the snapshot counts as corrupt: the replica moves its files to `corrupt/`, and copies the state from a peer.

**Cost.** The replica discards an intact snapshot.

**Test.** `RecoveryTest.leaderRepairsALogThatEndsBelowTheSnapshot`.
