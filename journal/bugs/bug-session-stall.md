# A liar could stall a new session with the parent for 5 s

- **Found by** the simulator, with `--parent liar`.
- **Symptom:** a child's session made no progress until its timeout, and a flow that delivered nothing stayed `installed` meanwhile.
- **Cause:** a session opens on two offers, and outputs are not sent again. If those were the liar's and one other, the replicas that connected later lacked the first outputs, and the liar withheld its copy.
- **Fix:** the peer replaces a session after 0.4 s in which two replicas have skipped its next output and nothing has matched. The next session has all connections from its start.
- **Rejected:** ending it at once, with which a liar and one late replica could end any session. Resending outputs, which needs a window for each session on every replica.
- **Cost:** one more synchronization if a liar does this while an honest replica lags by more than 0.4 s.
- **Tests:** `QuorumClientTest.replacesASessionSoonIfOnlyALiarCouldConfirmItsNextOutput`, and the one after it.
