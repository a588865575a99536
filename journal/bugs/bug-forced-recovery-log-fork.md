# A forced recovery forked the log

- **Found by** a model-made tester.
- **Symptom:** replica C was down while A led term 2 with B. Then A went down, B lost its disk, and recovery was forced on B and C. A drain
  that they acknowledged afterwards disappeared once A had returned and led.
- **Cause:** the forced group took its term from the present replicas, and used term 2 again. Raft took A's entries for equal to the new ones. A second
  restore of one backup repeated terms in the same way.
- **Fix:** both raise the term to the time in microseconds, and by at least 1,000,000. That is not enough: A cannot truncate entries that it has applied or
  put in a snapshot. So each request of a leader is compared with the replica's last committed entry. If no log can have both, the replica moves its files aside and
  starts again, in the same process.
- **Rejected:** a fixed increment, since two forced recoveries of different pairs would meet at one term. Discarding the log of every replica that sees a
  skipped term, since the restart needs all peers, and one is absent.
- **The parent** needs no change: a generation is on three disks before it is used, so one of the two peers that a forced replica asks has it.
- **Cost:** terms have 16 digits afterwards. A forced region surveys its children, as after a restore. Logs that have already forked are not detected.
- **Tests:** `ForcedRecoveryTest.absentReplicaReturnsWithoutItsLostWrites` and `secondRestoreOfABackupRepeatsNoTerm`.
