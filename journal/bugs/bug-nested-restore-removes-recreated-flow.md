# The restore of a nested region removed a flow that had been put again

**Found by** CI, when other changes shifted the schedule of `RestoredParentTest`. With other seeds, 21 of 60 runs of that test lost packets.

**How it showed.** A flow was deleted and put again after the backups. The top group and an inner region were then restored, and the flow's entry was removed.

**Cause.** The restored top group has the flow under its old key, and the intact outer region under the new one. Two orders of the Hellos made the outer region remove the entry.

| Order | Fix | Failures |
| --- | --- | --- |
| The outer region changes the key, and the inner one then lists the former key without paths, since it has not surveyed it yet. That looked like a deleted predecessor. | A logged former key is always assigned. | 6 of 60 |
| The outer region is recovering too. The top group assigns it the entry under the old key, and deletes the new key, which still had the entry's path and so took the entry along. | A flow to which the parent has assigned an entry precedes a deleted one. | 0 of 60 |

**Cost.** None.

**Test.** `RestoredParentTest.restoreOfANestedRegionInterruptsNoRecreatedFlowInAnyOrder`.
