# An event stream without an event could not resume

**Found by** a model-made tester, on real processes.

**Symptom.** A standard client opened `/v1/events` without an ID. Its gateway died before the first event, and the client missed the changes until it had reconnected.

**Cause.** Only events had IDs, so the next stream started at the present again.

**Fix.** A stream that starts at the present begins with an `id` line without data, which sets the client's last event ID and dispatches no event.

**Test.** `FlowApiTest.streamThatEndsBeforeItsFirstEventHasAnId`.
