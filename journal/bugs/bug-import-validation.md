# A dry run ignored the earlier items of its batch

**Found by** two model-made testers, on real processes. The defects of the last paragraph of the fix came from their reading.

**Symptom.** A file with a bidirectional flow and its reverse, or with nine members of a diversity group, passed `--dry-run`,
and its import failed after changing flows. A valid file in which one row frees the port of the next was rejected.

**Cause.** A dry run checked each item against the stored flows alone.

**Fix.** `FlowOverlay` holds the rules for matches and groups, over a view of the flows that has the earlier changes. The
parent uses it for real batches and dry runs alike. A file can span many batches, whose dry runs know nothing of each other, so
`flow import` also runs the whole file through an overlay of the stored flows, and takes those two verdicts from it.

The import had five related defects:

- It sent no precondition for a new or pending flow, and so could erase a rule that another client had just set. It now always
  sends one with a row that omits a rule. After a 412 it merges the row with the new flow and sends it again, up to four times.
- Its check of the flow limits left out flows whose match changes, and stored `bidirectional` rules.
- An error while sending or waiting did not say that rows were already imported.
- A heading such as `#pinned` was read as that rule, since headings are compared without punctuation.
- Any encoding without NUL bytes passed for UTF-8.

**Remaining limit.** An import is not a transaction. Another client can take a match between its validation and its upload,
and that row is then reported as invalid. Reverting the other rows [failed](bug-import-meets-concurrent-change.md).

**Cost.** A Latin-1 file with a non-ASCII byte in an ignored column is now rejected, as the manual always said.

**Tests.** `SubmitTest.dryRunPredictsBatch` compares both on random batches. `ApiCommandsIT.importValidatesEachRowAfterEarlierRows`,
the `import` tests of `ScriptedGatewayTest`, and `FlowFilesTest`.
