# A restore reopens no withdrawn access

## Problem

No switch has a trace of a delete, so a restore of the top group installed every flow that was deleted since the backup, every omitted receiver, and the former match of every changed flow.
The manual told the operator to repeat the deletes, from memory.

## Rule

Each removal by the top group carries a `Deletion`: a hash of the source endpoint and the flow's ID, and the revision. The source logs it with the removal, and lists it in each survey.
A restored flow that its source lacks, and whose revision the record covers, becomes an inert request with the reason `withheld`. Any put replaces that.

| Decision | Rejected, by reasoning | Why |
| --- | --- | --- |
| Only a record withholds. | Absence from an intact domain | A flow is also absent if it was refused, if its switch restarted, or if the backup preceded its commit. |
| The key names the flow's ID. | The flow key | A flow that is put and deleted repeatedly takes one record, and a record holds for every backup. |
| The top group sends the record. | The child records each removal. | Recoveries and key changes remove flows that nobody deleted. |
| A region keeps the records, relays them down, and takes its children's at a recovery. | Only the domain | An intact region answers a survey without asking its domains. Now either one may lose its disks. |
| 65,536 records for each group; a full region evicts from its largest child. | An age limit | A backup has no age limit. One child cannot evict another's records. |
| The request is inert, as an invalid one is. | Leaving it unsurveyed, as one that an orphan supersedes | The recovery would last until the last withheld flow was deleted, and block drains. |
| An assignment revokes a record that covers it. | A new revision for the flow | A flow that was deleted and put again unchanged is adopted under the backup's revision. The receivers of a stream must keep one revision. |

A lying source can withhold its own flows in a recovery, and no others.

A model-made tester found that a deleted flow was not withheld if a later flow of another ID had its match, so a discard installed it. Such an entry is no longer matched with that flow.

## Cost

Each delete is one more write in its source, and in each region above that. A full table adds about 1.3 MB to a survey (computed, not measured).

## Tests

`RestoredRequestsTest`, `DeletionTableTest` and `OrphanIT`.
