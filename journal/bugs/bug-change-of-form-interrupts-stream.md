# A change between `destination` and `destinations` interrupted a stream

**Found by** a model-made review of the manual's limits.

**Cause.** The two forms are different stored flows, `ID` and `ID/RECEIVER`. The put removed the one at once, and then negotiated the other.

**Fix.** The parent sends no removal while the same receiver's other form is `pending`. The source removes the earlier form in the step in which it adopts the later one's paths.
They share one ingress entry, so one change of it moves the receiver, and no packet is lost or repeated.

| Rejected, by reasoning | Why |
| --- | --- |
| Rename the flow, and keep its key and paths | Every tier, the removal records and the recovery assume that a key's match never changes, and the match has the receiver's tag. |
| Remove the earlier form after the later one's confirmation | The receiver would get each packet twice meanwhile. |

**Cost.** Both forms reserve their bandwidth during the change.

**While a domain is down.** A model-made tester found that a refusal as `domain_unavailable` also removed the earlier form, for the whole outage. The parent now keeps it then too.
The gateway shows that request as `refused`, and the receiver's health as unknown. The earlier form is not repaired or moved meanwhile, so a drain of its path waits for the domain.

**What remains.**

| Case | Why it was not fixed |
| --- | --- |
| The later form does not fit beside the earlier one. | It cannot use that reservation. Its refusal removes the earlier form, and it is installed after that has drained. |
| Any other refusal, such as for a tighter latency bound | It has no end. The earlier form is a pending delete, which nothing repairs or moves, so it would block drains for good. |
| A second put changes the form back before the later one is installed. | That supersedes the forwarding flow, which lost 2 to 40 packets. Revoking its delete is unsafe: the log does not say whether the removal was sent, and the source removes it by itself when the later form arrives. |

All three would end if the later form took over the earlier one's key and paths, which is the first rejected design.

**Tests.** `StreamReceiversTest.changeBetweenDestinationAndDestinationsLosesAndRepeatsNoPacket`, `changeOfFormLosesNoPacketWhileAGroupIsDown`, and `JoinedFlowsTest`.
`refusedChangeOfFormLosesNoPacket` and `changeOfFormThatIsUndoneAtOnceLosesNoPacket` are expected to fail.

**A regression, fixed.** A drain also refuses the later form as `domain_unavailable`, and then counted the earlier form as moving for good. A model-made tester found that. It now lists the flow as blocked, which `ChangeOfFormDrainTest` shows.
