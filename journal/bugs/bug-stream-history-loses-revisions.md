# A stream's history lost the revisions of former receivers

**Found by** a model-made tester, on real processes.

**Symptom.** After a put had replaced the only receiver, the history had no entry of the earlier revision. Entries were in the order of revisions and receivers, not of time.

**Cause.** Each receiver has its own history, and the gateway read only those of the present ones.

**Fix.** A receiver's change is also appended to the history of its request, which has the last 12 of all receivers. The gateway merges it with those of the present receivers, in order of time. It ends with the request's last tombstone.

A second model-made tester then found `destination: ""` in the entries from before a flow became a stream. They have null again.

Those 12 were soon displaced: one put to 16 receivers sufficed. So when an omitted receiver is deleted, its entries are also copied to a record of the stream's former receivers, which only such a delete rewrites.
It keeps the latest 4 KiB. Some bound is needed, since a stream can have any number of former receivers.

**Rejected.** One history of 12 entries for each receiver: each change of a stream with 16 receivers would rewrite 192.

**Cost.** A second write for each change of a receiver, and one more history for each stream.

**Test.** `AccessTablesTest.changesOfPresentReceiversDisplaceNoEntryOfFormerOnes`, `AccessTablesTest.historyOfAStreamOutlastsItsReceiversAndEndsWithItsLastDelete`, `FlowApiTest.historyOfAStreamHasEachChangeOnceAndItsFormerReceivers`.
