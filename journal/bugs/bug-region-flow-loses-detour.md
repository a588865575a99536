# A region's urgent flow lost its detour to a lower priority of the top group

- **Found by** a model-made check of substations, in which flows of priority 6 and 7 stayed disconnected, and then by a simulator test.
- **Symptom:** after a cut, a flow with both endpoints in one region found no path there. Its only detour left the region, and a less urgent flow of the top group had taken it.
- **Cause:** the top group heard of the flow only with the region's refusal, some rounds after the cut.
- **Fix:** the region announces each delegated flow that a failure has disconnected (`RepairAnnouncer`). The group above counts it as unresolved demand until it has a path or a status, and for one deadline at most (`AnnouncedRepairs`).
  An announcement names a flow, not an amount, so a liar can claim only its own flows' bandwidth, and each once in five deadlines.
- **Cost:** a grant on a nearly full link can now wait for such a flow. Not measured at full size.
- **Limits:** standbys are not announced. With four tiers, only the group directly above hears of the flow before its refusal there.
- **Test:** `RegionGrantOrderTest.flowThatLeavesItsRegionPrecedesALessUrgentOneOfTheTopGroup`. Not shown on real processes.
