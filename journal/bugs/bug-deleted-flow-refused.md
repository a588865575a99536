# A flow that was being deleted showed `refused`

**Found by** reading, in search of one `state_contradicts_request` of the lab's judge [beside a censoring region](../regions-at-size.md#real-processes). That run's evidence was not kept, and it was not repeated.

**Symptom.** The delete's revision showed `refused` as `domain_unavailable`, until the source confirmed the removal.

**Cause.** A step checks the timeouts before it reconciles the flows. So an update that a delete had just made obsolete could still time out, and refuse its flow. Long steps and a silent child make that likely.

**Fix.** No refusal applies to a flow whose delete is requested.

**Test.** `DeleteAtTimeoutTest`.
