# Preconditions were skipped, or failed although they held

**Found by** two model-made testers, on real processes.

**Symptom.** A put that equalled the stored flow got 202 whatever its condition, so two clients could both win a create or a
compare-and-set. So did the delete of a deleted flow.

**Cause.** The parent accepted a change without effect before it looked at the condition, so that a retry would succeed.

**Fix.** The condition comes first. A retry needs no exception: it has the `Idempotency-Key` of its first attempt, and gets the
stored reply. The gateway's own resends, the Java client and the console all have one.

**Rejected design.** Accepting an equal put from the same token would spare clients without a key, but two processes often share a token.

**Cost.** A conditional change that is repeated without its key gets 412.

**Tests.** `SubmitTest.checksPreconditionOfChangeThatWouldHaveNoEffect` and `acceptsRetryOfConditionalPutOnlyUnderItsKey`.

## `If-Match: *`

**Symptom.** Two clients that replaced one flow with `If-Match: *` got 412 for a third of their puts.

**Cause and fix.** The gateway replaced `*` with the revision that it had just read. The parent now evaluates the condition itself.

**Cost.** None; it saves a round trip.

**Tests.** `SubmitTest.appliesChangeForAnyRevisionOnlyToExistingFlow` and `FlowApiTest.leavesIfMatchAnyToParent`.

## Ignored preconditions, and revision 0

**Symptom.** A batch or a quarantine was applied whatever its `If-Match` said. `If-Match: "0"` created a flow, although every release promises 412
unless the tag is the flow's revision.

**Cause.** Only the handlers of a single flow read the headers, and they passed 0 on, which the parent reads as "no such flow".

**Fix.** The router rejects a precondition that the OpenAPI document does not list for the operation, with 400. A read may have `If-None-Match`,
which caches add. `If-Match: "0"` gets 412. `if_revision: 0` keeps its documented meaning.

**Cost.** A client that created flows with `If-Match: "0"` must send `If-None-Match: *`.

**Tests.** `FlowApiTest.rejectsPreconditionThatTheOperationDoesNotEvaluate` and `ifMatchZeroCreatesNoFlow`.
