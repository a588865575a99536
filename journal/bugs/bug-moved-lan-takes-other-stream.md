# A moved LAN took another flow's stream

**Found by** a model-made test of station LANs on Open vSwitch.

**Symptom.** A LAN with a refused stream moved to a port on which another flow had the same header. Once the refused flow was installed, it got all frames of the other. Both showed `ok`.

**Cause.** Overlaps were checked only at a put. The domain refuses to move an endpoint that it has a flow for, but does not know a flow that was never installed.

**Fix.** The top group refuses an inventory in which a stored stream would fail the checks of a put. If a store has such a pair already, the stream that forwards stays, and the other is
[refused](../stored-requests.md) as `invalid_request`.

**Cost.** An apply that moves an endpoint between ports reads all flows once more.

**Test.** `StoredRequestTest`: `applyListsTheStreamsThatAMoveWouldMakeInvalid`, and three tests of overlapping streams.
