# A retried undrain of a removed element gets 404

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Found by** a model-made tester, as a lead.

**Symptom.** A drained link has left the network. Its undrain gets 204, and a retry with the same `Idempotency-Key` gets 404. The undrain has taken effect.

**Cause.** The gateway checks that the element exists or is drained before the parent looks up the key. Drains in a region or a domain have a check at the same point.

**No fix was tried.** That check keeps an interior ID, whose `domain` was left out, from reaching the parent. Looking up a key first needs a new query.
Answering 204 for any unknown element would hide a mistyped ID.

**Test.** `IdempotencyKeyTest.retriedUndrainOfARemovedLinkGetsItsFirstResponse`, which is expected to fail.
