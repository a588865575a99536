# A restarted gateway revived deleted flows, or never finished its copy

**Found by** a model-made tester, on real processes.

**Symptoms.** A gateway that restarted under load showed 20 long-deleted flows as `installed`, until its next restart. With
55,000 flows and 16 deletes a second, another stayed unready for 48 s.

**Causes.** Between compactions, the parent's feed holds both an earlier record and the tombstone of a deleted flow. A first
copy got the record, and a compaction then dropped the purged tombstone ahead of it. Separately, every purge reset each copy
that was below the purged sequence, so a copy had to fit between two purges.

**Fix.** The parent compacts the feed when a copy starts, and notes the sequence. The copy then has no flow that was deleted up
to there, so only the purge of a later tombstone resets it. Event streams from 0 follow the same rule.

**Cost.** One compaction on the controller's thread for each gateway that starts a copy.

**Tests.** `ChangeFeedTest.firstCopyHasNoRecordOfPurgedFlow` and `firstCopyIsResetOnlyByPurgeOfLaterDelete`.

A read with `?wait=` whose time ran out during a new copy could answer 404 for a stored flow. It now waits for the copy
(`FailoverTest.waitingReadFindsFlowAfterMirrorIsCopiedAgain`).
