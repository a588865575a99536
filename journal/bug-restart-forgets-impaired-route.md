# After a restart of the parent, flows on a lossy or slow boundary link showed `ok`

**Found by** a model-made tester, on Open vSwitch.

**Symptom.** After a restart of all replicas, a flow with 30% loss was `ok` for 4 s, and one with 60 to 140 ms of delay for 27 to 36 s.

**Cause.** The [restored health](bug-restart-shows-ok.md) ended once the children had reported, but the parent measures routes itself, and does not store their impairments.

**Fix.** A restored `degraded` for `packet_loss` or `latency_exceeded` lasts until an active path of the flow is impaired again or replaced, or for 60 s more.

**Cost.** A flow that was repaired during the restart stays `degraded` for those 60 s. Only these flows are scanned, twice a second.

**Limit.** By reading, a flow still shows `ok` meanwhile if the measurement takes over 60 s, as with many slow routes, or if only its standby is impaired.

**Tests.** In `RestoredHealthTest`: `flowOnASlowBoundaryLinkStaysDegradedUntilItsRepair`, and `latencyThatEndsDuringARestartExpires` for the timeout.
