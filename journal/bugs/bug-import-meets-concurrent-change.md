# An import that met another client's change was applied in part

**Found by** a model-made review of the manual's limits.

**Symptom.** Another client took a row's match, or the last room under a flow limit, between the validation and the upload. The import failed, and its other rows stayed.

**Cause.** A batch applies each change by itself, and the command only reported the rejections.

**Fix.** `ImportRollback` reverts the accepted rows in reverse order: it deletes a new flow, and puts a replaced one again. Each inverse names the revision that the import got, so a later change of another client stays.
Each row now has a precondition, except a complete one in the last of five rounds, so the request that is put again is the one that the row replaced.

**Rejected.** An atomic batch is a new feature of the API, and a file can span many batches.

**Cost.** One read of the orphans for each import. The reverted rows are in effect for a moment, and get new revisions, so a pinned flow is placed again.

**What remains.** A put can take an orphan over, and its inverse would end traffic that ran before the import. So nothing is reverted while the parent has orphans or unread switches.
A withheld flow keeps its imported request, since a put of the earlier one would reopen withdrawn access. The summary counts the rows that stay.

**Test.** `ScriptedGatewayTest.importThatMeetsAConflictRevertsItsOtherRowsUnlessTheyMayBeOrphans`.
