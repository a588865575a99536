# One late ping hid a third of a link's excess latency

**Found by** `LatencyAuditTest.slowFirstLegCountsOnlyForItsOwnFlows`, when [other requests](bug-metered-flow-shows-ok.md) shifted its schedule.

**Symptom.** A link that was 30 ms too slow counted as 19 ms for 45 s, and a flow above its bound stayed `ok`.

**Cause.** Each token gives a lower bound, which a late ping lowers. The reported excess was the least of eight, and rose only when all eight were higher.

**Fix.** It is their lower quartile. A link still counts as slow only if all eight tokens are late.

**Cost.** A delay that varies is reported higher, so more flows may move.

**Test.** That test.
