# A late region, or a late domain in one, had flows refused for seconds

- **Found by** a pinned test with four tiers, and by a model-made sweep of message delays in the simulator.
- **Symptom:** flows that fit showed `domain_unavailable`, some for 4 s after the delay had ended. With four tiers, a flow that needed a domain with 0.8 s for a hop was never installed.

| Cause | Fix |
| --- | --- |
| An outer region reported an inner one's late hop as unconfirmed. | It passes on both the lateness and the confirmation. |
| It took an inner region that it had told to wait for idle, and so did the top group. | Neither does. |
| A late hop cancelled the update, and made the domain overdue for the flow. | The update waits, while a search around the domain runs. |
| A flow showed as refused as soon as the region dropped the domain, after 0.5 s. | It shows so after 1.5 s. |
| One refusal for capacity in any other region cancelled every overdue update, also those whose holds it could displace. | Before the grant, only a refusal of a flow that is no more urgent counts. |
| Each such cancellation added to the region's penalty, until the flow excluded it for 5 s. | A yield uses up the allowance, and no more. |

The simulator played `fiber-cut` of the workload `regions` with its changes, and delayed each message of one group for the first 8 s. Each figure is from one run, without CPU time.

| Late group, delay each way | Refused, and installed over 3 s after the cut: before; after | Last installation: before; after |
| --- | --- | --- |
| `carrier-2`, 200 ms | 32; 8 | |
| `carrier-2`, 350 ms | 47; 27 | |
| `region-2`, 350 ms | 496; 506 | 13 to 14 s; 9 to 10 s |

The first two rows lack the fifth fix. Without a late group, `cut` and `cut-compromised` of `regions-large` end with no false refusal in the simulator, with CPU time, before these fixes too.

- **Cost:** a flow that needs a stalling region shows as refused after 1.5 s instead of 1 s. A liar in a region delays a flow that can avoid it by 0.75 s instead of 0.6 s.
- **Open:** after its grant, an overdue update still yields to any refusal in another of its regions. A region does not say which of its domains was full, so the top group cannot tell whether the update holds anything there.
  With four refusals a second, a flow that takes 3.6 s otherwise was not installed in 60 s. `LateRegionTest` pins that, and the domains that are [too late for a region](../late-is-not-faulty.md#in-a-region).
- **Tests:** in `LateDomainTest`, `flowThatNeedsALateDomainOfAnInnerRegionIsInstalled`, `lateHopInARegionCancelsNoOnlyAttempt`, `pauseInARegionShowsNoRefusalOfAFlowThatIsInstalledInTime` and `retryThroughALateRegionOutlastsRefusalsOfOtherFlows`.
