# A pinned diverse flow took a new path after its region lost its disks

**Found by** a model-made tester, on real processes at 572f2a70.

**Symptom.** A pinned link-diverse flow inside one domain had paths of 352 and 361 µs. A cut of the second made it `refused`, and its region
then restarted with empty disks. The flow became `installed` on paths of 352 and 612 µs. The pinned path had not returned 15 s after the repair.

**It was a regression** of 5f77d88b, the fix for [a pinned flow with one recorded path](bug-pinned-flow-forgets-standby.md).
On real processes, a build from before that commit kept the flow `refused` until the repair, and then restored the pinned path (2 of 2 runs).
Later builds failed in 2 of 2 runs, at 572f2a70 and a8659207.
With `PinnedPaths` and `Restoration` reverted, the test below passes, and 4 of the 5 test cases of that fix fail.

**Cause.** The recovered region records only the surviving path, so `PinnedPaths.lacksPartner` is true and `Restoration` accepts any partner.

**Fix.** Only the top group completes a placement. It still has both paths, and restores the lost one.

**Cost.** A region's flow that lost a path during its installation gets a partner only while the top group is up.

**Tests.** `PinnedFlowTest.diverseFlowTakesNoNewPathAfterItsRegionLosesItsDisks`, now for either path and also between two domains.
`UntracedPathTest.pinnedFlowsRegainAPathThatFailedDuringTheirInstallation` now runs with regions too.
