# Third containment review

A model-made review, by a model that wrote none of the reviewed code. It read the changes since 04ed2cb4 in the parent, the regions, the relay,
the probe meters and a domain's failure path. It did not read those in the agreement, the path search or a domain's adoption of rules.
Each finding has a test that failed before its fix. In the tables, x lies and h is honest.

Rounds 1 to 3 found faults. Round 4 found none, but it only read the changes up to a5e875f4. One finding is open, and nobody has reviewed these fixes.

## Round 1: recovery and handover

A child that stays away from a region's new leader can later say that the region has lost state. Its survey is then believed.

| Lie | Before | Fix | Test |
| --- | --- | --- | --- |
| A hop with the label of h's route | The region joined the two, and the bystander's path was shut | Only an adopted route can be extended | `inventedHopDoesNotJoinTheRouteOfAnotherDomain` |
| A false rate | h's meter rose from 100 kbit/s to 1 Gbit/s | The least rate of all hops counts | `falseRateRaisesNoMeterOfAnotherDomain` |
| No survey after the claim | 2,185 ms; 2,565 ms with two children | Each of the two waits is a third of a deadline | `claimWithoutSurveyDelaysFlowByOneDeadline` |
| Fewer unread ports in each Hello, and 60,000 invented flows | The region repeated its Hello, and paid for the flows: 2,635 ms | The child pays first | `repeatedSurveysDoNotKeepTheRegionFromItsParent` |
| A 7 MB flow ID, or 250,000 short flows | Region Hellos of 7 and 11 MB | Only matches are passed up, and at most what an honest Hello holds | `inventedFlowsDoNotInflateTheHelloOfTheRegion` |
| Reconnecting every 100 to 300 ms | A leader that had lost the parent did not hand over | One child's return restarts no survey | `childThatKeepsReconnectingDelaysNoHandover` |

## Round 2: the relay, and changes up to c60fadfb

| Lie | Before | Fix | Test |
| --- | --- | --- | --- |
| One status repeated in a Hello | An assignment, with the whole request, for each copy | Once for each flow | `repeatedStatusOfAnAdoptedFlowGetsOneAssignment` |
| Ignoring the followers | Equal counts, so h got no relay | A survey names the leader's children | `childThatIgnoresTheFollowersDoesNotPreventTheRelayOfAnother` |
| Connecting to the leader | It ended h's relayed session | Only that child's relay ends | `ChildRelayTest` |

## Round 3: implications, and changes up to 9993d9a0

A liar cannot raise h's score above its own. But it can raise both, and one real fault next to h then gives h the lead.

| Lie, and real fault | Before | After | Fix |
| --- | --- | --- | --- |
| One flap; another link of h flaps, and a third is cut | 2,710 ms | 70 ms | A short interruption does not count as a whole deadline |
| Flaps or losses; a link of h silently drops labelled frames | Not installed in 60 s | 795 to 880 ms | A domain is faulty only if no two others explain its score; a region never is |
| Flaps, for a flow that starts in h | 3,880 ms | 1,815 ms; 1,065 without the liar | Its pause is half a deadline |
| Losses that make h `suspect` | 8,915 ms | 935 ms | A suspect's own link stays excluded, and the flow tries another at once |
| `port_flap` inside a region; no real fault | 1,675 ms | 865 ms | The region avoids the domain after its first flap |

The tests are in `DeadlineEvasionTest`. The cost: a flow that needs a liar with only two neighbours may try it once more before it is refused.

Wrong guesses:

- Repeated surveys without invented flows delayed a flow by only 245 ms in a small network.
- A flow that already forwards left a lossy link at most 320 ms later beside a flapping liar. Only new routes hit the fault.
- By reading, a domain can keep the parent or a neighbour urgent. That only unpaces batches and postpones idle collections.
- The test of false rates became vacuous when another change made the parent's rates prevail. It now uses a real loss of disks.

**Open.** After a region has really lost a route, it cannot tell x's invented visit from a true second visit. This was found by reading.
The fix needs a confirmation from the parent before the adoption. The ceiling on the sum of a domain's legs was not attempted.

## Seeds and the lab

With all fixes, 10,000 seeds with two tiers and 6,000 with three passed. A throwaway fuzzer had a domain or an inner region claim lost state and then
mutate its surveys. In 4,000 runs, no bystander changed its path or lost a packet, and no new one waited over 1.3 s.

The lab cannot tell the lies of rounds 1 and 2. Its own behaviors ran on saturated machines with 8 cores. These are p99 times of all affected flows
on `small`, one for each run, in ms. They vary too much to show a difference.

| Scenario | Before round 3's fixes | With most or all of them |
| --- | --- | --- |
| `port-flap` | 1,995; 12,967; 1,831 | 1,361; 2,066; 1,615; 2,170 |
| `false-ack` | 1,767; 1,618; 1,597 | 2,670; 1,679; 1,471 |

With five more scenarios of `small` and five runs of `regions`, 22 of 23 runs had no violation, and none harmed a bystander.
One of two runs of `region-forge` removed a hop of a working path 170 ms before its ingress entry, 2 s after the forging region's release.
The flow starts in that region. See [Denied paths](denied-paths.md).

## Changed tests and checks

| Change | Verdict |
| --- | --- |
| `HandoverPolicyTest` expects a relay; `QuorumRulesTest` rejects a revoked key | Right, and stricter |
| `fullProbeMeterDelaysFlowByOneTimeout` is replaced by its opposite | Right: `ProbeFloodTest` has a real flood, and allows 100 ms |
| `BehaviorTest` turns audits off by dropping clock markers | Right: it still shows the damage without the defence |
| `ForwardingTest` counts probes with route meters | It lost the port's limit of 10,000. Restored as a test of its own. |
| `UpgradeIT` uses `upgrade` | It lost the only run of `rotate-openflow-authority`. Restored. |
| `isFenced`, `LOSS_CAUSES`, `markQuiescent`, `mayBeInPreparation`, `isThrottled` | Stricter than at 04ed2cb4 |
| `mayShutPath` also uses the ingress domain's clock; outages count while the ingress has no power | Looser, and accepted: both need a real outage on that path |
| `findPublishedKbps` | Stricter for overload, but the controller's own record could excuse a false refusal. It now counts only for overload. |

Three rows of "Limits" in `docs/security.md` had a design that removes them: rejected plan entries, false interior risks, and a new leader's wait.
They are now known weaknesses, as is a lying region's second deadline, which was not listed.
