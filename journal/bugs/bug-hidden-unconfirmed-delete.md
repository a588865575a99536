# A new flow hid the unconfirmed removal of an earlier one with its ID

**Found by** a model tester, on Open vSwitch.

**Symptom.** A flow's ingress switch was disconnected. The flow was deleted, and created again with another source. It showed `installed` and `ok`,
and `/v1/status` had nothing pending or unknown, while the old source still reached the destination. A single PUT with a new source did the same.

**Cause.** `HealthTracker` set `removal_unconfirmed` for an earlier flow only while the new one had no path.

**Fix.** It sets that cause until the old ingress confirms the removal, as the API documents.

**Cost.** The new flow is `unknown`, and so not `forwarding`, for as long as the old source's switch or domain stays away. Its state and packets are unaffected.

**Test.** `EarlyDeleteTest.flowWithANewSourceShowsThatItsOldIngressMayStillForward`.
