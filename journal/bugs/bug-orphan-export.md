# The export of orphans revives rules, or cannot be imported

**Found by** three model-made testers, on real processes.

**How it showed.** The documented export and import brought back `pinned`, `diversity_group` and `source_prefix`, which later puts had cleared. The import rejected the whole file if a receiver had been refused a modification, or if a match had passed to another ID. Deleting the old ID interrupted the traffic.

**Cause.** The export omitted unused columns, which an import takes from the stored flow. It removed only equal requests. A superseded flow still owned its match, and its delete outranked any entry with that match.

**Fix.** The export states every field but the description, and has the latest request of each ID. A put that takes an orphan over deletes the stored flows that are refused for its packets. A delete removes no entry with another ID.
A request that an intact child holds without a path is now an orphan too; it was removed, or replaced by the backup's.
A model-made tester then found that such a put also deleted a flow that was put after the restore, which now gets the put a 409.
The export also lacked the requests of intact domains below a region that had lost its disks. A region now relays those of up to 256 bytes.

**Cost.** A stored flow whose orphan has lost its last path stays down until the operator imports or discards that.

**Test.** `FlowFilesTest.importOfAllRulesKeepsOnlyTheStoredDescription`, `OrphanCommandTest`, `OrphanIT`, and `renamedFlowKeepsForwarding` and `laterRequestsWithoutAPathAreOrphans` in `RestoredRequestsTest`.
