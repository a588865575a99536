# An honest transit domain that is late is treated as a liar

**Found by** a model-made design review, in the simulator.

| Symptom | Cause | Test in `LateDomainTest` |
| --- | --- | --- |
| If its only transit domain needed 1.2 s for a hop, a flow stayed down for over 60 s in 0.5.0, and for 4 s just before this fix. With two such domains it took 13.4 s. | Each attempt was cancelled at the deadline, and installed its hops again. | `onlyAttemptGoesOnWhileItsFlowShowsAsRefused`, `flowThatNeedsOneOfTwoLateDomainsIsInstalled` |
| In a region, the same held for a domain that needed 0.8 s for a hop, also for the flows that end in it. | The region dropped it after 500 ms, or reported its hop as unconfirmed after 600 ms. | `flowThatNeedsALateDomainOfARegionIsInstalled` |
| A paused domain that a flow never crosses turned its reroute of 430 ms into 2,530 ms, with a refusal. | The flow waited 750 ms for its grant, and its transit domain was charged for that. | `waitForAGrantCountsAgainstNoDomain` |
| A domain that gave a hold to a more urgent flow became the flow's last resort. | It was charged the update's whole age. | `displacementAfterAWaitForTheGrantMakesNoDomainALastResort` |
| A domain with a backlog became a last resort for all flows. | Any lag of 1 s marked it. | `domainThatAnswersInOrderIsNoLastResort` |
| While all switches stalled for up to 0.4 or 0.8 s, 7 and 15 new routes were failed. | The first probe's timeout ignored the switches' delay. | `stallsOfAllSwitchesFailNoNewRoute` |

The review's false refusal of a local flow, under a lag of all children, had been fixed already. `lagOfAllChildrenRefusesNoLocalFlow` now covers it.

**Fix and cost.** See [Late is not faulty](../late-is-not-faulty.md).

**What failed.** With the update going on, `OverloadTest.stalledDomainLosesNoPath` showed flows as `degraded` for 16 s after a stall. The evacuation of the stalled domain had impaired routes that were
still being prepared, and had carried nothing. The cancelled attempts had mostly discarded those. An evacuation now leaves them to their first probe.
