# A restore installed a deleted flow whose source had moved

**Found by** a model-made tester, on real processes.

**Symptom.** After the parent's backup, a flow was deleted, and `network apply` moved its source to another domain, or removed it and added it again. The restore installed the flow.

**Cause.** The record of a delete is kept by the source's domain, under the source's number. The restored parent asked the present domain for the present number.

**Fix.** The top group admits such a change only after the deletes of the endpoint's flows, so the change is itself a record of them. A store keeps the inventory for which it was last cleaned.
The first controller after a restore compares that with the present one, and marks the flows of each endpoint that has another number or child. The mark counts as a [deletion record](../withheld-flows.md):
the flow is withheld unless its source runs it, and a put or an assignment clears the mark.

**Rejected.** Asking the former domain fails if that was removed, and lets a child withhold a flow that no longer starts in it. Logging the source's number with each flow misses the records of earlier releases, which change only with their flows.

**Cost.** Each store has a second copy of its inventory in place of a hash. A backup of an earlier release has an inventory to compare only if a `network apply` preceded it.

**Tests.** `EndpointChangeTest.restoreWithholdsADeletedFlowOfAMovedSource` and `recreatedFlowOfAMovedSourceOutlastsTwoRestores`; `StoredInventoryTest.backupIsComparedWithTheInventoryOfItsTime`.
