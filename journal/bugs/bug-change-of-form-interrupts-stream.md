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

**What remains.** The later form cannot use the earlier one's reservation. On a full link it is refused, which removes the earlier one, and is installed after that has drained.
A model-made tester found that any other refusal, such as one for an absent domain, also removes the earlier form. Keeping it would leave the request `pending` without a bound, since its delete is.
A second put that changes the form back at once supersedes the forwarding flow, which lost 2 to 40 packets. Both cases were interrupted before the fix too.

**Test.** `StreamReceiversTest.changeBetweenDestinationAndDestinationsLosesAndRepeatsNoPacket`.
