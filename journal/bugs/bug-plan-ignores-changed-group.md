# A plan kept a member's placeholder after its diversity group had changed

- **Found by** a model-made tester, on real processes.
- **Symptom:** a second member was installed on the detour of the first one's [placeholder](bug-plan-overtakes-urgent-flow.md). At the cut, flows of priority 1 filled the other detour,
  and the first member, of priority 7, stayed `refused`.
- **Cause:** a placeholder was negotiated once against the other members' paths, and counted as covered from then on. A planned refusal likewise outlived the member that caused it.
- **Fix:** `EntryIndex` records the other members' paths with each member's entry, and invalidates the entry when they differ: when a member joins, moves or leaves.
- **Cost:** each change of a member's paths has the other members' entries negotiated again. It was not measured at full size.
- **Test:** `PlanGroupTest`. Both cases fail without the fix.
