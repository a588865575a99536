# The retry of a reoptimization got another response

**Found by** a model-made tester, by reading.

**Symptom.** Attempts with one `Idempotency-Key` took effect once, but their bodies differed.

**Cause.** The parent stored only the acceptance, and the gateway read the progress anew for each attempt.

**Fix.** The stored reply has the progress.

**Cost.** None; it saves a round trip.

**Test.** `SubmitTest.storesProgressOfReoptimizationInItsReply`.
