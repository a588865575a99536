# With regions, a restore interrupted a flow that was created again since the backup

**Found by** a model tester, on Open vSwitch.

**Symptom.** After a backup of the top group, a flow was deleted, and put again with the same match. The restore interrupted each such flow
between regions for 0.65 to 0.8 s. The recovery without a backup did so to every flow of a region. With two tiers neither lost a packet.

**Cause.** The flow has a new key, and the backup has the old one. `PathAdopter` recognizes the flow by its match. But
`InheritedFlows` removed the new key's flow, and installed the old key's afterwards.

**Fix.** The region moves the flow, with its paths, to the assigned key, and logs the former key in `Inheritance.former_keys`. It ends the
source's session first, so no message uses both keys. Whenever a Hello lists a former key, the child gets an assignment, so this survives
an absent child and a new leader. A region that has lost state too takes the former key from its child's survey.

**Cost.** One more session for each such source after a restore, and a new field of a region's flow record. Records without it read as before.

**Tests.** `RestoredParentTest.restoreInterruptsNoRecreatedFlowOfARegion` and `parentWithoutABackupTakesOverTheFlowsThatArePutAgain`.

**Nested regions.** Packets were still lost if the top group and an inner region were restored together, and the outer one was not. The outer region first assigned the new key and removed the backup's.
When the top group then assigned the backup's key, the inner one was still adopting the one flow and removing the other, so it removed both. It now defers such an assignment, and any removal of its key, until it can change the key.
`restoreOfANestedRegionInterruptsNoRecreatedFlow` failed in 4 of 10 seeds before, and passed in 60 of 60 afterwards.

**Lead, not a bug.** While its source domain is absent, such a flow can be `refused` as `domain_unavailable` although it delivers. Nothing can confirm its paths, and its health is `unknown`, as the API documents.
`recreatedFlowsOfAnAbsentSourceAreUnknownUntilItReturns` checks that.
