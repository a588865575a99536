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
