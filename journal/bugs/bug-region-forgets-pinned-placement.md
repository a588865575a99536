# A pinned flow without a path took another after its region and its domain lost their disks

**Found by** a model-made tester, on real processes.

**Symptom.** The only path of a pinned flow inside a region was cut. The region and the source domain then returned with empty disks, and the flow became `installed` on another link.

**Cause.** No switch had an entry of the flow, so only the top group knew that its revision had been placed. It says so in `Ingress.paths_revision`, which a domain reads and a region ignored.

**Fix.** A region takes that revision for a flow without paths. The top group restores the lost path after its repair. It has no cost.

**Test.** `PinnedFlowTest.flowWithoutAPathTakesNoNewOneAfterItsRegionAndDomainLoseTheirDisks`.
