# One client's modifications exhausted a parent of 512 MiB

**Found by** a model-made tester: sequential batches of 5,000 bandwidth changes of 18,000 flows, within the limit of 18,724.

**Symptom.** All four replicas exited with `OutOfMemoryError` after 135,000 to 185,000 changes.

**Cause.** The flow limit halves the reserve of a small heap, but the buffers in it were constants. A class histogram shortly before the exit showed 480 MB: about 165 MB were the decoded queue of history entries,
and 190 MB byte arrays, mostly the store's chain, which has that queue and the audit log up to four times. The tester's first suspect, the pool of inputs, was small in this run.

**Fix.** The queue stays encoded. It, the stored replies and the retained inputs shrink with the heap, down to a quarter at 512 MiB. An audit log above the default size lowers the flow limit by five times its excess.
The default audit log does not shrink, since that would drop entries at the upgrade.

By reading, an audit log of 192 MiB or more also kept expired replies up to the limit of batches, which then got 429 for good. Expired replies now go at half of that limit.

**Cost.** Below 2 GiB, a token gets 429 after fewer changes in 15 minutes, and histories are merged during a long storm.

**Tests.** In `AccessTablesTest`: `smallHeapMergesTheHistoryQueueEarlier`, `fullReplyCacheOfASmallHeapEvictsWhateverItsMinimum`.
