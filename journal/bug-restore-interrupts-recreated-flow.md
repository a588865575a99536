# With regions, a restore interrupts a flow that was created again since the backup

This bug is open. **Found by** a model tester, on Open vSwitch.

**Symptom.** After a backup of the top group, a flow was deleted, and put again with the same match. The restore interrupted each such flow
between regions for 0.65 to 0.8 s. With two tiers it loses nothing.

**Cause**, from reading the code. The flow has a new key, and the backup has the old one. `PathAdopter` recognizes the flow by its match. But
`InheritedFlows` finds a region's flows only by key, so the region removes the new key's flow, and installs the old key's afterwards.

**No fix was tried.** A region would have to move a flow's paths to another key, in its log and at its child. That changes the recovery protocol, and
there was no time to test it.

**Test.** `RestoredParentTest.restoreInterruptsNoRecreatedFlowOfARegion` is expected to fail. `restoreInterruptsNoRecreatedFlow` passes with two tiers.
