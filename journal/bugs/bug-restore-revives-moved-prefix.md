# A restore revived a flow whose prefix had moved

**Found by** a model-made test of the operator's tools on Open vSwitch.

**Symptom.** After a backup, a flow was deleted, its `destination_prefix` moved to another LAN, and a new flow took the same packets. After the restore both were `installed` and `ok`, and frames left by the wrong LAN's port.

**Cause.** The cleanup of a restored store checked only that a flow's endpoints exist. Selectors include the endpoints' names, so the two flows did not overlap in the parent, but had one match in the domain.

**Fix.** Each start of the controller checks the stored requests as a put would, and [refuses](../stored-requests.md) those that fail.

**Cost.** Two lookups of endpoints for each flow at a start.

**Test.** `StoredRequestTest.restoreRefusesAFlowWhosePrefixHasMoved`.
