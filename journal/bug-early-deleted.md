# `deleted` can show while a switch still has the flow

**Found by** the simulator's seeds. Three causes were suspected.

| Case | Result |
| --- | --- |
| A region with lost disks confirms an unknown flow | Not reproduced in 12 scripted variants: a survey lists every switch that is not ready, and the parent ignores confirmations for its endpoints. `EarlyDeleteTest` keeps five. |
| A lying region confirms a removal | No fix is possible: only the region can see its switches. |
| A fenced switch forwards through its own boundary port | **Open.** |

**The open case.** An ingress switch has lost its control connection and all its interior links, so it is taken for dead, and its deletes are confirmed. If the flow leaves by
that switch's own boundary port, that needs the route to have failed. If the next domain then stops before it has removed its hop, and the link returns, the deleted flow
is delivered until either comes back.

**Options, judged by reading and not built.** Waiting for the switch keeps the deletes of a really dead one pending for ever, and a pending flow keeps `network apply` from removing that switch.
It needs that removal to complete such deletes first. Waiting for the next domain would let any transit domain keep another's deletes pending.

**Test.** `EarlyDeleteTest.fencedSwitchDeliversNoDeletedFlowThroughItsOwnBoundaryPort` and `lyingRegionCannotConfirmARemovalThatItOmits`, both expected to fail.
