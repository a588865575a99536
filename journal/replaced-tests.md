# Tests and checkers that changed after 0.4.0

A model-made review of every changed or deleted test and checker since 776eeaf1, by a reviewer that wrote none of the new product code.
It read the differences, and ran only the tests that it edited or questioned. The two replacements in `BystanderTest` are its own, and have had no second review.

## Pinned tests that no design can pass

All six proofs hold. Each limit is in [Security](../docs/security.md#limits), the [failure model](../docs/failure-model.md#two-faulty-replicas) or [Switches](../docs/switches.md#meters).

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
| `flowReturnsToAPathThatWasLostBeforeItsDomainLostItsDisks` | `flowWhosePathWasLostBeforeItsDomainLostItsDisksWaitsForAnOperator` | Agreed; the limit is in [Operations](../docs/operations.md#pinned-flows). |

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
