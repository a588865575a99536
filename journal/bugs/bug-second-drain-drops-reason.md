# A second drain dropped its reason

**Found by** a model-made tester, on real processes.

**Symptom.** A drain of a drained element got 204, but the list kept the first reason, actor and time.

**Cause.** `DrainSet` ignored a second drain, and a domain encrypted the stored drain in its place.

**Fix.** Another, non-empty reason replaces the drain. A repetition without a reason, or with the same one, changes nothing. Both tiers ask `DrainSet.resolveDrain`.

**Rejected.** A 409: scripts repeat `drain start` to wait for its end.

**Test.** `OperationsApiTest.secondDrainReplacesTheReasonUnlessItHasNone`.
