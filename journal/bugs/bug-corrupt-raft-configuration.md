# A flipped bit in the list of members prevented elections

- **Found by** a model-made tester.
- **Symptom:** a replica with one wrong bit in `raft-meta.conf` became ready, and after the leader's crash the other two elected nobody.
- **Cause:** Ratis prefers that file, which has no checksum, to the configured members.
- **Fix:** the members are fixed, so the replica deletes the file at each start. That covers every corruption of it, which a comparison of the IDs would not.
- **Cost:** none.
- **Test:** `RecoveryTest.replicaWithACorruptListOfMembersStillElectsALeader`.
