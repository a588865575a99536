# `deleted` showed while a switch still had the flow

The pin of the lying region was later [replaced as a limit](../replaced-tests.md#pinned-tests-that-no-design-can-pass).

**Found by** the simulator's seeds. Three causes were suspected.

| Case | Result |
| --- | --- |
| A region with lost disks confirms an unknown flow | Not reproduced in 12 scripted variants: a survey lists every switch that is not ready, and the parent ignores confirmations for its endpoints. `EarlyDeleteTest` keeps five. |
| A lying region confirms a removal | No fix is possible: only the region can see its switches. `lyingRegionCannotConfirmARemovalThatItOmits` is expected to fail. |
| A fenced switch forwards through its own boundary port | Fixed. |

**Cause.** A switch without a control connection and interior links is taken for dead and fenced, and that confirmed its deletes. A fence does not block the switch's own
boundary ports. If the next domain stopped before it had removed its hop, the deleted flow was delivered.

**Fix.** Only the ingress switch confirms a removal. The fence frees the flow's capacity by a message of its own, `fenced_flows`.

- A dead switch may never return, so a delete without paths does not keep `network apply` from removing its endpoint, and that removal completes it.
- A Hello lists the pending removals. Otherwise the parent took them for flows that a new leader had lost, and kept their bandwidth free on every link of the domain.
- A path that leaves by the switch's own boundary port keeps its capacity until its route has failed. A model-made tester found that a failure after the delete
  was ignored, so the switch could never be removed. The domain now applies it, and a Hello asks again for one that it missed.
- The same tester found that such a delete made its source's region slow, and so a last resort, for as long as it waited. A delete no longer counts against a region that has
  confirmed its direction, or reported the switch as disconnected or fenced (`pendingDeleteMakesNoRegionSlow`).

**Rejected.** Waiting for the next domain's removal of its hop, which would let a transit domain keep another's deletes pending, and proves nothing while its own switch is disconnected.

**Cost.** The delete of a flow whose ingress switch is dead stays `pending` until that switch returns or is removed, and counts against the flow limit until then.
So does a later delete of the same ID. Three new fields in the children's messages.

**Checker.** It no longer excuses a deleted flow's entry on a fenced switch. It now accepts a pending delete at quiescence while an ingress switch has no power.

**Tests.** `EarlyDeleteTest.fencedSwitchDeliversNoDeletedFlowThroughItsOwnBoundaryPort`, `fenceFreesTheCapacityOfAPendingDelete` and
`failureOfTheRouteFreesAPendingDeleteThatLeavesByItsOwnBoundaryPort`;
`NetworkChangeTest.removalOfADeadSwitchCompletesTheDeletesOfItsFlows`.

**Why a lying region stays open** (an argument; no code was run). If the flow ends in the region, every message that the top group gets about it is the region's, and the region can send exactly what an
honest one would. A receipt signed by the ingress domain would pass the test, but not keep the promise: the region commands that domain, so it can collect the receipt and
install the same match again. Domains would have to refuse every ingress that the top group has not signed, and a region could then route no flow by itself.
