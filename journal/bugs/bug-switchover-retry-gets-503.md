# The retry of a successful switchover got 503

**Found by** a model-made tester, on real processes.

**Symptom.** Once the flow had moved again, each retry under the first `Idempotency-Key` waited 5 s and got 503.

**Cause.** The parent stores only the version that is to become active. The gateway builds the response after the ingress has confirmed that version, and a retry waited for it again.

**Fix.** The gateway has the parent store the finished response under a second key, before it answers. A retry returns those bytes.

**Rejected.** Answering each repeated request with 200: the first attempt may have got 503 because its ingress never switched.

**Cost.** Two more round trips to the parent for a switchover with a key. The response counts against the token's share of stored replies.

**Test.** `IdempotencyKeyTest.retriedSwitchoverGetsItsFirstResponseAfterTheFlowHasMovedAgain`.
