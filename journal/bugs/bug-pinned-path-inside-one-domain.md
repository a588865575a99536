# With regions, a pinned path inside one domain did not return

**Found by** `PinnedFlowTest.flowsReturnToTheirPathsInRegions`, seed 28, when [other requests](bug-metered-flow-shows-ok.md) shifted its schedule.

**Symptom.** A pinned flow that the top group had placed stayed `refused` after its path's repair.

**Cause.** A region [confines a restoration](bug-pinned-flow-does-not-return.md) to the boundary links of the lost path. It took a path without any for an unknown one, and
offered a shorter one through another domain, which the top group rejected.

**Fix.** A first leg with the prefix ID 0 and no other leg is confined to its domain. The top group omits that 0 for a path that the region placed, whose prefix it does not know. It has no cost.

**Test.** That seed.
