# The retry of an interior drain got 422 after the upgrade from 0.3.0

**Found by** a model-made tester, on real processes.

**Symptoms.** Release 0.3.0 answered a drain inside a domain or region with 204. After the upgrade, the same request and key got 422.
The retry of a reoptimization got 202 with all counts and `term` 0.

**Causes.** Release 0.3.0 stored such a drain's attempt without a request hash, and its success under a second key, derived from the first and the request.
It stored no progress with a reoptimization.

**Fix.** If the key is rejected, the gateway tests whether it has an attempt without a hash, and then sends the drain under the second key.
So a completed drain is not repeated, and an unfinished one takes effect. A stored reoptimization without progress gets the present progress, as in 0.3.0.

**Rejected.** Letting a missing hash match every request would confirm a drain that 0.3.0 had audited and then failed to deliver.

**Cost.** One more round trip before the 422 of such a drain. A key of 0.3.0 can be reused for another drain, as in that release.

**Tests.** `IdempotencyKeyTest.interiorDrainOfPreviousReleaseTakesEffectOnce` and `reoptimizationOfPreviousReleaseGetsPresentProgress`.
