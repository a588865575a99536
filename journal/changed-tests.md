# Review of the tests that changed for 0.6.0

A model that wrote none of these changes read the diff of all tests, checkers and the lab from bd10e6c4 to 96aa2cc6. The verdicts come from reading; it ran none of these tests.

## Rejected

| Test and change | Was the old one wrong? | Why the new one is weaker, and the remedy |
| --- | --- | --- |
| `TestNetwork`: the default wait of all transport tests rose from 10 s to 60 s | No: it had not failed. | 10 s lay between the heartbeat timeouts of an active connection (2 to 2.5 s) and an idle one (16 s). `MessageChannelTest.keepsAnIdlePeerAndDisconnectsAPausedOne` now passes if the active interval is never selected, and `CredentialsTest.rotationKeepsOpenSessions` if a reload, promised in 2 s, takes 50 s. **Resolved** in c7eb4b97: the six waits for a disconnect or a reload have 10 s again. |
| `RandomScenarioTest.deletedFlowLeavesNoShutEntry`: no longer expected to fail | No. The bug is not fixed; the seed takes another course. | It passes without reaching the bug, under a name that claims the opposite. The known issues say so truly, but no test shows the bug. Pin a directed test in which a former source rewrites its entries, or another seed. It has since been renamed `passesSeed88100433`; the bug **still has no test**. |
| `DetectionTest`: the case of steady loss began to fail. Its limit of 2 s moved to a test with 60 start times that is expected to fail, and a new test allows 3 s. | No: it found a real breach of the 2 s, which had passed by chance. | The pin and the known issue record the bug truly, but the suite now enforces only 3 s. It is an open failure, and no replacement of equal strictness. Fix the detection, and remove the pin and the 3 s test. |
| Upgrade check: `frames_dropped` counts as `ok` | Plausibly: without the ingress filter, Linux counts delivered tagged frames as dropped. That cause was not confirmed in the failed run. | The exception covers every flow, port and release, also those without tagged frames, and can hide another health cause. Install the filter, or except only the flows at the streams' port. That run counts as not passed until it is repeated. |
| Upgrade check: no traffic for the flow to the disconnected switch, with a cut | Yes: no new path can end at that switch. | The flow is left out from before the cut to the end. Nothing checks its packets before the cut or after the reconnection, or that it is refused as `domain_unavailable` between them. That run also counts as not passed. |

## Accepted

| Test and change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `PlanContainmentTest.flowWhoseEntryALiarRejectsIsReroutedWithinOneDeadline` replaces a pinned test | Yes: it required a plan's commit, and only the deadline is promised to a flow that crosses the liar. | Yes in that promise: 1.3 s, as before. The weakness is not fixed; it became a documented limit. |
| `PlanContainmentTest`, `PlanWeaknessTest.invalidatedEntry…`: the liar's messages | The parent no longer reads the old fields. | Yes: the same assertions, and the lies still reject or invalidate all entries. |
| Further pins removed in `FailedDetourTest`, `OutdatedRefusalTest`, `PlanImpairedLinkTest`, `PlanPriorityTest`, `PlanWeaknessTest`, `PlannedRefusalTest` and `RegionGrantOrderTest` | They marked bugs that are fixed. | Stricter; the same assertions and workloads. |
| `RefusalRetryTest.flowsThatAPlanHasRefusedAreNegotiatedOnlyOnceCapacityIsFreed` | It asserted needless requests. | Stricter. |
| `QuiescenceChecker.isPreemptibleBy`: the request of the present paths must consent too | Yes: it took a refused put for consent, against the manual. | Yes for all other flows. It trusts the record's `paths_revision`, so a stale one could hide a missed preemption. |
| `NetworkChangeTest.backupWithRemovedElementsIsRestored`, with `Checker.permitRollback` | It relied on the loss of a restored request. | Yes: one flow and one revision, and a new assertion of the state. |
| `RestoredParentTest.topGroupAndARegionRecoverTogether` | Yes: it required a deleted flow to forward again. | Yes: it requires the opposite, and keeps the other checks. |
| `OrphanTest.orphanTakesItsStandbyAndOutlastsItsPathsOnlyWithARequest` | It required the loss of a request that a child still has. | Yes: the same final assertion, after an asserted orphan and its discard. |
| `StoredRequestTest`, `StationTrafficTest.flowWaitsForTheOrphanThatOverlapsIt`: the record of the delete is filtered out | No, but the flow would now be withheld before the tested rule applies. | Yes: the same assertions, in a state that an earlier release leaves. |
| `OrphanIT`: a pinned, a renamed and a deleted flow | No | Stricter. |
| `UpgradeIT.keepsEveryFlowAndPacket`: distinct routings instead of records | Yes: it counted a second entry with the same path as a move. | Yes: any other active or standby path still fails, as does a lost packet. The restore of 0.5.0 is tested only with `--other-deployment`. |
| `MatchFormatsTest.rowKeepsTheStored…` | Yes: it required an import to drop a prefix. | Stricter. |
| `HeapLimitTest.namesOfEarlierChangesInABatchCountAgainstTheLimit`, `AdmissionIT`, `ScriptedGatewayTest`: new weights | They asserted the earlier formula. | Yes: an exact boundary from both sides, and a refused import. They check the formula, not the heap. |
| `ReadOverloadTest`: a header of 32 KiB | The documented limit has changed. | Yes: just above the new limit. |
| `SwitchSetupIT`: the control omits XDP too; another MTU drifts | XDP hides the control's fault. | Yes: the case of 9,000 bytes has its own test. |
| `BrowserTestBase.findElement` waits; `EventStreamTest` polls; timeouts for all tests | A race, and waits without a bound | Yes: no time is promised for the first, and the others add bounds. |
| `DiskStoreTest`, `ReplicaTest`: format versions | The versions rose. | Yes, with one more earlier format each. |
| `ReplicaGroup`, `Cluster`, `ScriptedLiar`, `RandomConditions`, `Namespaces`, `PreviousRelease`, `LabDirectory`, the agreement's tests | They follow changed interfaces. | Yes: no assertion, seed or limit has changed. |
| `UpgradeIT`: the restore of 0.5.0 adds `--skip-number-check` | The command now requires it, as the manual says. | Yes: the same assertions. |
| `DeliveryRulesTest` moved to the simulator, beside `DeliveryRefusalTest` | The check moved to the parent. | Yes: the same boundary of 89 and 90 kbit/s, and new sequence numbers in place of a new copy. |
| `UntracedPathTest.restoredMemberAvoidsTheLaterPathOfAnother`, `RestoredRequestsTest.renamedFlowKeepsForwarding`: the record of the delete is filtered out. `OrphanIT` expects the renamed flow withheld. | They relied on the return of a deleted flow. | Yes: the same assertions, and `deletedFlowStaysWithheldBesideAnOrphanWithItsMatch` covers the case with the record. |
| `StationTrafficTest.streamIsNotInstalledUntilItsEntriesFit`: a full last switch gives `NO_CAPACITY` | Yes: it required a false reason. | Yes: the same cases and other assertions. |

## Changes after e3cb9096

A model-made review, by a model that wrote none of these changes. The verdicts come from reading the diff of all tests and alert rules.

| Test and change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `DomainWarmUpTest.exercisesFailuresAndRepairs`: its text is unchanged, but `DomainWarmUp.run` now returns the sum of both terms | Partly: whether the last term has a planned commit depends on the random sequence. | **No.** All six counters were required in the last term, and a last term that does nothing now passes. Require the other five in each term, and only `planned_commits` in the sum. That failed too: the last term had no switchover. The warm-up's cuts now grow from no interior link to three, and the test requires all six counters in each term. |
| `FalseRefusalTest.falseSharedSrlgRefusesNoOtherGroupMember` and `memberThatNeedsAContractedSrlgDisplacesNoOther` replace one test | Yes: it required the refusal of the member that avoids the liar. | Stricter for a false claim: it adds pinned flows, a failover and continuous forwarding. **Weaker for a contracted SRLG:** it omits the case with a region, and that the refused member is installed after the other's delete. Both are restored. |
| `alerts_test.yml`: a gateway's series in the input | Yes: it required `BulkheadParentDown` for the series that a carrier scrapes. | Yes: the same expectations, and a new case on both sides of four failed scrapes. |
| `UpgradeIT`: one more `upgrade` for 0.5.0 | The command now has contracts to change. | Yes: it asserts that output, and the next run must still print nothing. |
| `MonitoringServerTest`: the remote client has a multicast address | Yes: the machine can have the former address. | Yes, and a new test covers each local address. |
| `FrozenRouteTest.failoverReservesNothingTwiceForASourceWithoutRequests`: no longer expected to fail | It marked a bug that is fixed. | Stricter. The remaining case has its own test. |
| `SwitchSetupIT.readRecipe`, `OvsQueuesIT.captureOrder` | No: the manual now has separate blocks of commands. | Yes: the same assertions, and one more for dropped frames. |
| `AbsentSourceTest`, `CompletenessTest`, `NegotiationWindowTest`, `RepairInServiceTest`, `RestoredTokensIT`, `SwitchWritesTest`, `DomainFixture`, `ReplayFixture` | No: code moved into shared methods. | Yes: no assertion, seed or limit has changed. |

## Changes after 0fdca3c7

A model-made review, by a model that wrote none of these changes. The verdicts come from reading the diff of all tests and checkers.

| Test and change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `RandomMaintenance.restoreAfter` permits moves if a child is restored with the top group | For that child's flows, yes: no group knows the revision of their later paths. | **No:** it exempted every flow. It now exempts only those that start in a restored child, which must still lose no packet. The failed seed and 51 others pass. |
| `EndpointChangeTest.deadSwitchIsRemovedWithItsPendingDeletes`: only the removed elements must be unused | With a restored domain, yes: it now counts all others as used. | **No:** the six other cases lost their exact comparison too. All eight compare the whole usage again. |
| `PreemptionTest`: two tests replace the pin `standbyOfANewFlowDisplacesNothing` | Yes: it contradicted the manual's first rule, the simulator's checker and the lab's judge. | Yes for a flow that forwards, in two cases. The manual changed, and the product did not. |
| `ScriptedGatewayTest`: an import that meets a conflict deletes no flow | Yes: the revert that it required lost an acknowledged flow. | It guards against that loss. The partial import is **open again**. |
| `EarlyDeleteTest.deleteOfAFlowThatLeavesItsQuarantinedSourceEndsWithItsHops` is expected to fail | Partly: the fix that it tested showed `deleted` for a flow that still forwarded, and is undone. | **No:** the bug is open again, and the pin omits both cases with a region. A new test forbids the false `deleted`. |
| `WarmUpPriorityTest` measures from the parent's election | Yes: the election's random 100 to 500 ms exceeded the tolerance of 300 ms. | Yes: the same tolerance, workload and seed. |
| `EventStreamTest.restartsInterruptedCopyOnAnotherGateway`: a proxy interrupts the copy | Yes: the listener no longer gets a partial copy. | Yes: every flow once and in order, with no reset. The blocked listener has its own test. |
| `UpgradeIT` resumes the admin token after every release's backup; `TokenTableTest` lists a gateway | Yes: they required the tokens of `config.json` to work after a restore that no gateway vouches for. | Yes, and a new test covers the empty list. |
| `OvsQueuesIT.taggedFramesNeverEnterLink`: two priority tags; `ControlChannelTest`: `OFPP_ANY` | They required the former drop of a priority tag, and the rejection of `OFPP_TABLE`. | Yes: new tests require that the tag is removed and selects no queue, and that a loop ends. |
| `Receiver`, `TableTracer`, `PacketTrace` and `OvsDifferentialIT` map a queue's source address to the gateway's | Yes: they did not model the port's egress filter. | Yes for every other byte and address. `AccessPortTest` checks the mark, and frames from Open vSwitch are compared unmapped. |
| `OvsDifferentialIT.fullTableIsReportedUntilItIsEnlarged` permits rejected `DeliveryQueueId` entries | They are new, and optional. | Yes for all earlier entries, and none may stay rejected. |
| `StoredRequestTest`: the children's `Welcome` has the final inventory | Its tiers differ about an endpoint, which now blocks new flows. | Yes: the same assertions. |
| `InventoryUpdateTest`: one more change | The contract now changes too. | Yes: an exact list. |
| `CombinedLieTest`, `UnconfirmedChangeTest`, `RandomScenario`, and the pins removed in `DetectionTest`, `ForeignStoreTest`, `FrozenRouteTest` and `LateDomainTest` | No | Stricter: a lower limit, more cases, and a check of latencies. |
| `BufferCheckTest`, `ChainFixture`, `Cluster`, `LegLossTest`, `RegionAvoidanceTest`, `RegionStatusTest`, `RestoredParentTest`, `ScriptedLiar`, `StoredInventoryTest`, `SwitchSetupIT`, `TestReplica` | No: code moved, or follows an interface. | Yes: no assertion, seed or limit has changed. |

It also read three changes from c81166a6 to 0fdca3c7 again.

| Test and change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `PacketCheck` excuses the losses of a preempted flow, and a receiver's time without a path | Yes: the state follows the removal, and a stream makes no copy for such a receiver. | Yes. The first needs a preemptible flow, a packet without a path, and a shown preemption, or in the last 2 s a more urgent flow without a path. For the second, `TableCheck` requires a cause. `copy_missing` is stricter. |
| `Iec104Peer`: the codec of PLC4X replaces the stack j60870 | No | For the network, yes: the same 500 points over TCP. **Not as evidence of interoperability:** the handshake is the test's own, and nothing checks sequence numbers or timers. |
| `RandomOperationsTest` | No | Stricter: the earlier test keeps its seeds, draws and assertions, and only the new one permits moves. |

`RandomScenarioTest` expects its fixed seed 126 of the profile `FULL` to fail, with one message. A model-made review traced that to [a recorded bug](bugs/bug-liar-keeps-removed-entry.md), and found no other seed hidden. That seed's later checks no longer run.

## Four more changes after c81166a6

A model-made review, by a model that wrote none of these changes. The verdicts come from reading the diffs.

| Test and change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `ConsoleIT`: the browser and its helpers moved to `BrowserTestBase`; three new tests | No | Yes: no assertion or timeout has changed. `findElement` now waits, as accepted above, and no test used its exception to assert an absence. |
| `IdleCollectorTest` has four other tests | It tested a class that 570bfd1a deleted. The present one, of a9143a56, has the same name and another rule. | Yes for the rule: exact samples, with a burst, slow garbage and a small eden. **It does not run `fillEden`,** which the old test did on a fake pool. That loop now reads the JVM's own pool, and changes no answer. |
| `LostDecisionsTest`: `isBarred` became `isExcluded` | No | Yes: only names have changed. |
| `RefusalCheck`: a witness became a counterexample; `checkPreemptions` is new | No | Stricter: it adds `preemption_missed`. The earlier searches count no reservation as free, and keep their budgets. |

## Changes after 4b0a071e

A model-made review, by a model that wrote none of these changes. Its own three edits have had no second review.

| Test and change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| d92ddee8: `GROUP_DIVERSITY` lets a provisional path overlap an orphan's | Yes: [the manual](../docs/flows.md#diversity-groups) permits it while a member's paths are unknown. | **Too wide, and narrowed.** The former orphan's path could be overlapped for good. Now the provisional path must appear within a commit's delay of that flow's installation, or before. A path that shows as regular, and installed members, are checked as before. |
| c714877d: a flow within one switch may get a new version after all interior links of that switch were down | Yes: [such a switch](../docs/guarantees.md#links-and-switches) is taken for dead if it is disconnected too. | **Too wide, and narrowed.** It needed no disconnection, so one cut of a leaf's only link excused any later change of that flow. Now the switch must have been disconnected, and the new path stay within it. The outages need not coincide. A removed or shut entry still fails. |
| c35c81f3: all cases of `RetryOrderTest` wait 10 s after the cut instead of 5 | No: only a new case has rounds that need the time. | **Weaker, and restored** for the earlier cases. |
| `RandomScenarioTest`: seed 126 lost its pin | The bug is fixed. | Stricter: all checks of that seed run again, and `RetiredRouteTest` has the bug's own cases. |
| `BatchesTest.limitsTheBodySize` expects 6 batches instead of 2 | The limit fell from 8 to 2 MiB on purpose. | Yes: the same rows, and each batch is bounded. |
| Pins that pass, in `EndpointChangeTest`, `InventoryUpdateTest`, `RegionStatusTest` and `RetryOrderTest` | No | Stricter: their assertions are unchanged. |
| `OvsQueuesIT`, and the lab's Open vSwitch has the documented MTUs and length filters | No | Yes: the same frames and assertions, on the documented setup. Read, not run. |
| `BystanderTest`, `CredentialsTest`, `FakeParent`, `IdempotencyKeyTest`, `PlanWeaknessTest`, `RegionFreezeTest`, `ReplicaTest`, `RetiredRouteTest`, `StreamReceiversTest`, `SubmitTest`, `TestGroup` | No: code moved, or follows an interface. | Yes: no assertion, seed or limit has changed. |
| 00d08959: `OvsQueuesIT` names its access queue's size, and `AccessBufferTest` has more cases | No: the documented size has doubled. | Yes: the queue has its earlier 1,000 frames, and the earlier cases stay. Read, not run. |
| `ControllerProcessTest`, `FlowFilesTest`, `RestoredStreamTest` | No | Stricter: they only gained cases. |
