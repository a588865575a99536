# A restored stream stayed pending, and a put did nothing

**Found by** a model-made test of the operator's tools on Open vSwitch.

**Symptom.** A backup had a stream, one of whose receivers had left the network since. The stream stayed `pending`, also after the receiver's return and an acknowledged put.

**Cause.** The cleanup dropped that receiver's record. The gateway shows a missing record as pending, and the parent took the put for unchanged.

**Fix.** The record stays, [refused](../stored-requests.md) as `invalid_request`, and any put replaces it. The same holds for an ordinary flow, which was dropped with a line in the log.

**Test.** `StoredRequestTest`: `restoredReceiverThatHasLeftStaysRefusedUntilAPut`, `restoredFlowWhoseSourceHasLeftCanBeDeleted`.
