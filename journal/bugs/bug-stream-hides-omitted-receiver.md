# A stream showed `down` or 404 while an omitted receiver still got its packets

**Found by** three model-made testers, on real processes of 0.5.0, with the source's controllers stopped.

**How it showed.** After a put that omitted a receiver, a stream was `refused` and `down` if a listed receiver was refused. After a later delete, and once the listed receivers' tombstones had expired,
a restarted gateway answered 404. The other one answered `pending` for good.

**Cause.** The parent stores one flow for each receiver, and a delete waited only for an earlier flow with the same receiver. The gateway took the health from the listed receivers alone.

**Fix.** A delete completes only after the deletes of all earlier revisions of its request, so the latest revision's tombstones expire last. The stream is `pending` while any removal is, and its health is `removal_unconfirmed`
if that removal is overdue, or if the stream would otherwise show `down`. An ordinary leave changes no health.

**Cost.** While a former source is away, the deleted stream's receivers count against the flow limit, as a replaced flow does. A refusal then shows only in `receivers`.

**Tests.** `JoinedFlowsTest.refusedStreamIsNotDownWhileAnOmittedReceiverMayForward` and `forwardingStreamShowsARemovalOnlyOnceItIsOverdue`; `StreamReceiversTest.deleteWaitsForTheRemovalAtAFormerSource`.
