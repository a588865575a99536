# Tests and checkers that changed after 0.4.0

A model-made review of every changed or deleted test and checker since 776eeaf1, by a reviewer that wrote none of the new product code.
It read the differences, and ran only the tests that it edited or questioned. The two replacements in `BystanderTest` are its own, and have had no second review.

## Pinned tests that no design can pass

All six proofs hold. Each limit is in [Security](../docs/security.md#limits), the [failure model](../docs/guarantees.md#two-faulty-replicas) or [Switches](../docs/switches.md#meters).

| Pin | Replacement | Verdict |
| --- | --- | --- |
| `lyingRegionCannotConfirmARemovalThatItOmits` | `quarantinedRegionConfirmsNoRemovalUntilItsRelease`, `falseConfirmationKeepsNoDeliveryOrCapacityOutsideTheLiar` | As strict as the promise. |
| `flowLeavesACutLinkInADestinationDomainWithoutControllers` | `flowOnACutLinkInADestinationDomainWithoutControllersIsUnknown` | As strict; the control stays. |
| `burstOfANeighbourIsShort` | `burstOfANeighbourHasABoundedDelay` | Accepted. The bound is 2 to 4.5 s, and is not checked at 16 kbit/s. |
| `floodGainsNoBurstFromRateChanges` | `floodGainsAtMostThreeBurstsFromRateChanges` | As strict. |
| `groupResumesAfterThePeerThatRecordedAStopHasCrashed` | `groupWaitsForThePeerThatRecordedAStopUntilItReturnsOrRecoveryIsForced` | As strict; it also compares the committed values. |
| `restartedReplicaRecoversWhileAPeerWithholdsItsAnswer` | `restartedReplicaWaitsForAWithheldAnswerUntilTheOperatorActs` | As strict; both remedies run. |

## Pinned tests that asked for more than the promise

| Pin | Replacement | Verdict |
| --- | --- | --- |
| `flowIsReroutedWhileParentIsDown` | `whileParentIsDownOnlyAStandbyTakesOverAndItsReturnReroutesInTime` | Agreed: two replicas are down. |
| `deniedPathForwardsUntilAReplacementThatTakes700Ms` | `deniedPathIsWithdrawnAfterHalfADeadlineUntilItsReplacement` | Agreed. The route's other flow is checked every millisecond. |
| `ceilingOfContractBoundsTheSumOfLegs` | `legsWhoseSumExceedsTheContractHarmOnlyFlowsThatCrossTheLiar` | Agreed. A contract with minimum cuts could pass the pin, but would disclose the interior. |
| `hiddenLatencyOfOneDomainDivertsNoFlowThatSharesAPortWithASlowRoute` | `hiddenLatencyOfOneDomainDivertsOnlyNewFlowsThatHaveACompliantDetour` | Agreed: no installed flow moves, and none is refused. That plans avoid the region has no test. |
| `standbyThatAvoidsTheSwitchIsNotReplaced` | none | It passes unchanged, so it is no limit. |
| `saturatedLinkMakesNoDomainSuspect` | `saturatedLinkMakesItsDomainALastResortOnlyWhileItLasts` | Agreed. |
| `backlogFailsNoNewRoute` | `backlogOnlyDelaysANewFlow` | Agreed. |
| `flowReturnsToAPathThatWasLostBeforeItsDomainLostItsDisks` | `flowWhosePathWasLostBeforeItsDomainLostItsDisksWaitsForAnOperator` | Agreed; the limit is in [Operations](../docs/flows.md#pinned-flows). |

The pins of the denied path, the sum of legs, the shared port and the pinned flow are back beside their replacements, since the known issues list those cases.

## Restored

- `FalseRefusalTest.memberThatNeedsABlackholeDoesNotBlockItsGroup` was deleted in 6332aa99 without a reason. It passes unchanged.
- The new check of known latency excused any `ok` within 2.5 s of a finding, although its reason holds only after a move. It now excuses only the 2.5 s after the path became active.

## Weaker than in 0.4.0, because the product changed

| Test or checker | What it now permits |
| --- | --- |
| `GROUP_DIVERSITY` | Two members share an SRLG if one path is provisional, also when no domain lies. Without `--parent model`, a path that ends before any record shows it is not checked for SRLGs. Links, switches and installed flows are checked as before. |
| `floodOfShortestFramesStaysWithinItsMeterWithItsLabels`, `hopCountsOnlyWhatItsMeterPasses`, `labelFloodExceedsReservationOnlyWithoutMeters` | A flood passes up to 17% more, which the links' headroom covers. A neighbour's burst is up to 83% longer: 4.5 Mbit instead of 2.5 for a flow of 1 Mbit/s. |
| The two pins of floods within their reservation | Their replacements compare with the share of the line rate. They omit flows below 50 kbit/s and unpadded frames on Ethernet, which exceed that share at the default of 60%. |
| Three pins in `SmallLatencyExcessTest` | `latency_unverified`, which moves no flow, instead of `latency_exceeded`. |
| `falseSharedSrlgDisconnectsNoOtherGroupMember` | The member forwards, but shows `refused`. |
| `busyLinkHidesTotalLossOnlyForTheLongestQueueDelay` | The flow shows `down` as early as before, but its entries go up to 7 s later. |
| `flowsThatAPlanHasRefusedAreNegotiatedOnceAfterItsActivation` | Its one request for each flow may hold capacity. |
| `continuousChangesDelayNoAudit` | An audit runs during a reroute. |
| `restartsInterruptedCopyOnAnotherGateway` | An interrupted first copy starts again, instead of resuming. |
| `UpgradeIT` from 0.2.0 | A new transit flow is refused until `bulkhead upgrade` has run. |

## Changed set-ups and measurements

| Test | Verdict |
| --- | --- |
| `absentDomainDelaysNoUpdate…` measures from the election | Accepted: the election's random time exceeds the tolerance. The earlier body also passes. |
| `catchesRetireBeforeDrain` has slower links | Accepted: it tests the checker, which needs a packet in flight. The earlier body also passes. |
| `blackholeIsExcludedUntilItDeliversAgain` excludes a domain | Accepted on its author's reason, a working detour through the suspect. The earlier body fails if probes are dropped too: the domain shows `healthy` again. That run was not traced. |
| `readCauseOfRegionDrain` injects its fault 1 ms later, and lost two pins | Accepted: the earlier body also passes. |
| `SwitchSetupIT` counts lost TCP segments instead of retransmissions | As strict: it requires zero in both directions, and its control still needs a loss. Read, not run. |
| The tests of restores discard the orphans | As strict: most also assert forwarding before the discard. |

The tests of the children's token fingerprints, and of retries that began under 0.3.0, were deleted with their code.

## Second review

A model-made review of the changes since fc26c84b, by a reviewer that wrote none of them. It read the differences, and ran the simulator's tests. Its own edits have had no second review.

### Restored or pinned

| Change | Verdict |
| --- | --- |
| 854ecfe0 subtracts 20 ms from the latency estimate, and lowered two bounds in `SmallLatencyExcessTest` | **Weaker.** With a bound of 10 ms, routes of 15 and 20 ms show `ok` beside control delays of 5 ms, and those of 15 to 30 ms beside delays of 30 ms. Without the subtraction all six show `latency_unverified`. It is no limit, since a child could report how long it has held a report back. Pinned as `routeOfTwiceATightBoundIsNotShownAsOk`. |
| d52b7b6f deleted `OldMeterTest` without a reason | Restored. It passes unchanged. |
| `flowIsDegradedWhileEitherPathIsLossy` waits 35 s instead of 15 | Only the measured loss needs two windows. The health is asserted after 15 s again. |

### Limits

| Limit | Verdict |
| --- | --- |
| A revoked token of `config.json` works after file system snapshots of the gateways and a restore | The proof holds only because a restore must keep that token, as in earlier releases. Suspending it at every restore would close the gap, and require `token add` after each. |
| Only in [the reverted plans](plans-as-holds.md): a liar has its plan entries negotiated (`flowWhoseEntryALiarRejectsIsReroutedWithinOneDeadline`) | Not a limit in the strict sense: a second entry for each flow could pass the pin. But the pin asked for more than the promise, and the replacement asserts that promise, with its control. |
| Fragments pass only with `allow_fragments` | Agreed: a later fragment has no port. The replacement also checks that other ports stay closed. |

### Accepted

| Test or checker | Verdict |
| --- | --- |
| `RetryBacklogTest` has fixed delays | Accepted on its author's trace. 180 ms on each of the parent's messages is above the earlier mean. The domains' connections to their switches are no longer slow. |
| The two replacements in `BystanderTest`, and the check of known latency | As strict as the promise. They check the bystanders every millisecond. |
| `GrantOrderTest`, `FalseCapacityTest`, `LocalRoutingTest`, `InteriorRouterTest`, the plans' liars | They follow the new messages, with the same limits. `LocalRoutingTest` no longer shows that the parent retries the flow. |
| `revocation.pml` | It permits revocation until the commit, as the design does, and has two more mutations that must fail. |
| `RefusalRetryTest` denies conditions | The same limits. `falseNoticesOfCapacityAreRateLimited` still requires a retry, so its lie has an effect. |
| `RestoredParentTest` ignores the names of a route's domains | Accepted: the leg IDs still fix the path. |
| `RepeatedLieTest`, `RegionTest`, `RegionRerouteTest`, `SubmitTest`, `IdleCollectorTest`, `RestoredTokensIT`, `GROUP_DIVERSITY`, the lab's checks of copies | As strict or stricter. |
| `InventoryUpdateTest`, `IngressTest`, `ChangeFeedTest`, `FlowFilesTest`, `RoutingWarmUpTest` | The product changed on purpose, and the expectations are as exact as before. |

## Third review

A model-made review of the changes since c81166a6, by a reviewer that wrote none of them. It read the differences, and ran only the tests that it edited, those of 1+1 and receivers, and simulator seeds.
Its own edits have had no second review.

### Tests that lost or changed lines

| File | Verdict |
| --- | --- |
| `IdleCollectorTest` | Obsolete with `IdleCollector`, which 1b8ea37e deleted. |
| `BatchPacerTest` | As strict. The least interval is 10 ms instead of 4 on purpose, and both expectations are exact. |
| `SmallLatencyExcessTest` | Stricter: two lower bounds are raised, a pin passes, and a new control checks healthy routes. |
| `CombinedLieTest`, `RegionAvoidanceTest` | Stricter: six pins pass with unchanged assertions. |
| `FlowDescriptionTest`, `UnconfirmedChangeTest` | Stricter: the earlier cases stay, and others are added. |
| `IngressTest`, `FakeDataPlane`, `RandomConditions`, `SlowLegDrainTest` | No net change: 0a3f1f9c changed them, and its revert restored them. |
| `AccessApiTest` | As strict. Only `POST /login` is exempt from 403, and must answer 404 without a provider. |
| `RandomScenarioTest`, `RandomCase`, `RerouteTimelineTest` | Stricter: the earlier seeds, draws and values stay, and others are added. |
| `Iec104Peer` | As strict for the network: the same 500 points. Only the codec is now a third party's; the handshake and the sequence numbers are the test's own, which is less evidence of interoperability. |
| `ConsoleIT` | As strict. Its helpers moved to `BrowserTestBase`. |
| `ChangeFeedTest`, `ThroughputScenarioTest`, `DeploymentTest`, `ControllerProcessTest`, `ScriptedPeers`, the simulator's `Instance` | As strict. Only constructors and calls changed. |
| `FakeParent`, `FakeReplicas`, `TestCluster` | As strict. They answer the new messages, and no assertion changed. |
| `QuiescenceChecker`, `Checker`, `Profile`, `RandomRequests`, `RandomScenario`, both `Violation`s | As strict without preemptible flows, and the earlier profiles draw the same requests. |
| `FlowMonitor`, `ContainmentCheck`, `TableCheck`, `PacketCheck`, `RefusalCheck`, `Run` | See [below](#the-extended-judge). |
| `FaultInjector`, `SoftwareNetwork`, `LabSwitchHost`, `TrafficSource` | As strict. A cut's recorded time is still the earliest at which any host applied it. |

### Earlier changes that had no verdict

The first three rows are from 892f9fce..c81166a6, and the others from 776eeaf1..892f9fce.

| File | Verdict |
| --- | --- |
| `OvsDifferentialIT`, `ConsoleIT`, `EventStreamTest`, `GeneratedClientIT`, `LiarRecoveryTest` | As strict. The earlier cases keep their inputs and assertions. |
| `QueueAndMeterTest` | The pin asked for fragments by default, which would open every port. Its replacement checks three kinds of fragment with and without consent, and another port. |
| The simulator's `Fabric` and `TableWalker` | Stricter: a delivery must have the expected bytes, not only the port. A copy for another receiver is checked only by that receiver's monitor, so a copy with a tag that no request ever had is checked by none. |
| `ScriptedGatewayTest` | As strict. The two tests of an export's pages are obsolete with the pages; `FlowApiTest.exportsEveryFlowButPendingDeletesInOneResponse` replaces them. One scripted flow is `installed` instead of `pending`, since an import now waits. |
| `RestoreIT` | Stricter: the pin passes, also for the parent, and checks the message and the directory. |
| `IdempotencyKeyTest` | Two tests are obsolete with the retries that began under 0.3.0, which the changelog names. A pin passes unchanged. |
| `LostRevocationTest`, `RevocationRecoveryTest`, `FakeParent` | Obsolete with the children's fingerprints. The replacement requires the token to be suspended, also with regions, and `RestoredTokensIT` covers real processes. |
| `FlowMirrorTest` | The pin is obsolete with the resumption of a copy, and ID 0 no longer resumes. `ReadOverloadTest.copyHasAnIdOnlyAtItsEndAndOtherwiseStartsAgain` covers that. |
| `LiarReleaseTest` | As strict, but for the denied path, which the first review accepted. One liar must now also hide its port groups to get its flow installed. |

### The extended judge

| Check | Verdict |
| --- | --- |
| LANs and streams | It catches a wrong port and wrong bytes, which `SampleFrame` derives from the request alone. Each flow has one sample frame, so other hosts of a prefix, and frames that must be dropped, are left to the tests on Open vSwitch. |
| 1+1, after a cut | **It excused a violation.** A cut of the first path explained the removal of both, and every loss after it. So did `FlowMonitor`. Both now require the surviving copy. |
| 1+1, `copy_missing` | **It excused a violation.** It compared only the first and last packet of a record, which can span the run. It now compares every second, with a tolerance of 1 s; a shorter gap with no recorded loss still passes. |
| Receivers, `too_few_packets` | Sound. A receiver's time without a path is not counted, but `healthy_path_removed` requires a cause for it. The change has a test with a control. |
| `preempted_without_consent` | Sound, in the judge and in the simulator. |
| `preempted_without_need`, `FlowMonitor.mayBePreempted` | **Weak.** Any more urgent flow without a path counts as the need, even one that is refused for good. In a full network the judge then says only undetermined, and the simulator nothing. Neither counts the victims. Only `PreemptionTest` checks that no more flows yield than are needed. |
| A preemptible flow's change in the last 2 s, loosened in 7c7e186d | Right in its reason: the run's three removals came 113 ms before its end, after the final listing. But it excused every such change. It now needs a more urgent flow without a path. |
| `preemption_missed` only if the flow fitted since time 0, loosened in 7c7e186d | **Weaker, and restored.** It excused every miss after a delete, a repair or a reroute had freed capacity. `--untimed` already covers a starved host. The delay is the product's: in the simulator a flow of priority 7 waits 26.7 s after a delete, which is now pinned. |

The evidence of that starved run, with 63 flows of 1+1, has no new finding under the stricter checks, and its 13 missed preemptions fail it again.

### Containment

| Message or rule | Verdict |
| --- | --- |
| The queue and the budget of preemption | **A violation.** All domains share them, and the narrowest flow goes first. When 1,500 flows of priority 7 lose their path, a flow that shares no domain with them preempts after 4,535 ms instead of 345; with priority 0, so without trials, after 220 ms. Pinned. Trials must be charged to the domains whose refusals cause them. |
| `probe_waits_us` | Read only. It can only lower the estimate of a route that the sender is on, by at most half of the measured round trip. |
| `penalized_domains` | Read only. It names only the source region's own domains, for one flow. |
| `SilenceWatch` | Read only. Among five or more children, two liars cannot move its reference beyond an honest child's time. A liar can earn two deadlines of grace, and then costs each flow its usual deadline. |
| The relaxed telemetry | Not reviewed. |

### The generation of a new segment

0a3f1f9c sent no generation to a switch that a batch only gave segments. That broke `WholePath`: after a return to old disks, with the lost flow's ingress switch silent, no switch was ahead.
A new leg then took the lost segment's label on the transit switch, and the flow's packets went to another switch. `UnloggedSegmentTest` shows it, and passes now that such a switch confirms the generation again.
That costs the write that the change had saved; its effect on a storm is unmeasured. `SwitchWritesTest` required the omission, and now requires the generation.

Sending the generation to eight other switches in each tick is sound, by reading: each switch with a lost change has confirmed it.

## Fourth review

A model-made review of the changes from a5808836 to 22a221f7, by a reviewer that wrote none of them. It read the differences, and ran the tests of the adversaries that it extended.
Its own edits have had no second review.

### Tests that lost or changed lines

| File | Verdict |
| --- | --- |
| `FalseAnswerTest`, `SiteRecoveryIT`, `ViolationsTest`, `PeerRouterTest`, `MeterChangeTest`, `DetectionScaleTest`, `HonestRegionTest`, `InheritedRouteTest`, `LostDecisionsTest`, `NetworkChangeTest`, `OverloadTest`, `pinned-seeds.csv` | As strict. Only names and comments changed. |
| `RefusalCheck`, `Measures`, `ContainmentChecker`, `FlowMonitor`, `QuiescenceChecker`, `RouteMonitor` | The same. |
| `RefusalRetryTest`, `RegionAvoidanceTest`, `UnreportedFaultTest` | Stricter: four pins pass with unchanged assertions. |
| `PreemptionTest` | Stricter: two pins pass, and the earlier inputs are the first row of each new table. |
| `FlatSearchTest`, `QuorumClientTest`, `FalseRefusalTest`, `RandomOperationsTest` | Stricter: the earlier cases keep their inputs and their order of random draws. |
| `NetworkFileTest` | As strict. The limit rose to 256 MiB on purpose, and the refusal is as exact. |
| `SiteLossIT`, `LaggingDomainTest`, `RegionRecoveryTest`, `RegionRerouteTest`, `FakeParent`, `ReplayFixture`, `ReplayTest`, `FailureDetectorTest`, `LossRecoveryTest`, `OrphanTest`, `RefusalReasonTest`, `RequestWindowTest` | Only additions. |
| `JvmOptionsTest`, `IdleCollectorTest`, `ShortestPathTest` | No net change: the new cases were removed with their designs. |
| `NegotiationWindowTest`, in 2a374eb3 | Stricter: lower bounds on the updates and on the time, and a case with several stalled domains. |
| `RegionGrantOrderTest` | As strict. The set-up moved to a method, and a pin is new. |
| `ControlRoomCommandsIT` | As strict. The pattern follows the columns of bcdf330d. |
| `ControlRoomIT` | No earlier case changed. A new one, the edit of a flow with receivers, never passed and was removed. That edit works on a real cluster, and has no test. |
| `FailedDetourTest`, in fb99d13a | Stricter. The case of 10 ms passes as a plain test, and the pin has the same assertion at 100 ms. |
| The five classes on Open vSwitch, in c7e5d58a | Accepted; see below. |
| All cluster tests, in 22a221f7 | Accepted, but it is less load after a failure. Two cases of `LabIT` ended with flows `pending` on a starved host. In the report that was read, they were among the last requests, which took up to 6.7 s. The judge is unchanged. |

The tests on Open vSwitch now run alone, which is a change of their timing after a failure. The evidence supports it. The kept daemon logs of the three labs have poll intervals of 1.3 to 1.6 s with
under 0.1 s of CPU time, and BFD sessions that expire in the same seconds in all three. No controller takes part in BFD, and [Switches](../docs/switches.md#open-vswitch) requires a core for the daemon.
The evidence shows that the links went down, not that each lost packet was on one. So these tests no longer show anything about Open vSwitch on a starved host.

`RouteMonitor` is product code, and no checker. Of its changes since 776eeaf1, two delay a sweep: by half a deadline at the start of a storm, and while the worker is a second behind, whose findings would be as late. The others were read without a finding.

### Containment

| Signal or rule | Verdict |
| --- | --- |
| The window of negotiations | **A violation.** Each window of demands that wait for a stalled domain costs the next ones 125 ms, with no total bound. With 25,000 and 43,000 such flows, the standby of a flow that avoids the domain was first requested after 1,295 and 1,435 ms, instead of under 100. Fixed in 2a374eb3: 16 to 17 ms with 43,000 flows. |
| `has_backlog` | Read only. It takes two replicas, so a liar needs an honest replica's backlog, and then delays the replacement of a stalled session to at most 40 s. |
| The wait for a lagging domain | Read only. It affects only flows with an end in that domain, and refused ones that cannot avoid it, for the 10 s of a session's lag. That limit was missing in the manual. |
| No refusal while a region's domain joins | Read only. A lying region can keep its own flows `pending` instead of `refused`; no other flow waits for them. |
| The estimate of the parent's lag | Read only. A liar's open updates lengthen only the interval of forced steps, by 10 microseconds each and to at most 2 s, which a lying leader could already use. |
| The order of preemption's trials | Read only. A liar that toggles a condition can repeat futile trials twice a second, within the budget. Two liars can still delay others, as the manual says. |
| The early end of `packet_loss`; the warning of a pause; unconfirmed links | Read only. The first applies once for each route, the second comes from a trusted Raft peer, and the third changes only a refusal's reason. |

The simulator's mutator reaches every new field by reflection, but rarely, and names no real domain. `false_costs` now also claims the longest `probe_waits_us`, `false_capacity` invents `overbookings`,
and a region that drops packets penalizes all its domains. `ForgedFieldsTest` checks a bystander beside each. No adversary names another region's domain in `penalized_domains`, which the parent filters, or lies in an alarm's `drained`.

### The shorter manual

The promises, the failure model, the sections on limits and the upgrade of 21835364's parent were compared with the new pages. No promise is weaker, and no upgrade step or known weakness is missing.
Three small limits and two unresolved observations were missing, and 5dc0b4e7 restored them.
