# A top group and a region that recovered together waited for each other

**Found by** a model-made tester of the operator's tools, who restored every group. A simulator seed with four tiers showed it too.

**How it showed.** Every flow that started in the region stayed `unknown`, was not rerouted after a cut, and could not be changed. No alarm was raised.

**Cause.** A recovering region confirms a flow only after its parent has assigned it. A recovering parent hid the statuses of unconfirmed
flows from its synchronization, which is what sends the assignments. A region with empty disks also left its unknown flows out of its survey,
so the parent removed paths that had been placed since its backup.

**Fix.** The parent keeps the statuses of the flows that a region wants assigned, and surveys again when the region confirms one. The region's
survey lists its unknown flows under their provisional keys.

**Cost.** None in normal operation.

**Test.** `RestoredParentTest.topGroupAndARegionRecoverTogether`, of whose 18 cases 12 failed.
