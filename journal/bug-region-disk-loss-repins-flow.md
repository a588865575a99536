# A pinned diverse flow takes a new path after its region loses its disks

**Open.** No fix was tried: it was found after the code freeze.

**Found by** a model-made tester, on real processes at 572f2a70.

**Symptom.** A pinned link-diverse flow inside one domain had paths of 352 and 361 µs. A cut of the second made it `refused`, and its region
then restarted with empty disks. The flow became `installed` on paths of 352 and 612 µs. The pinned path had not returned 15 s after the repair.

**It is a regression** of 5f77d88b, the fix for [a pinned flow with one recorded path](bug-pinned-flow-forgets-standby.md).
On real processes, a build from before that commit kept the flow `refused` until the repair, and then restored the pinned path (2 of 2 runs).
Later builds failed in 2 of 2 runs, at 572f2a70 and a8659207.
With `PinnedPaths` and `Restoration` reverted, the test below passes, and 4 of the 5 test cases of that fix fail.

**Probable cause.** The recovered region records only the surviving path, so `PinnedPaths.lacksPartner` is true and `Restoration` accepts any partner.

**Test.** `PinnedFlowTest.diverseFlowTakesNoNewPathAfterItsRegionLosesItsDisks`, marked `@ExpectedToFail`.
