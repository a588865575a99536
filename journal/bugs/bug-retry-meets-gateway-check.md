# A gateway's checks gave a retry another response

**Found by** a model-made review of the gateway's changes, after a tester had shown the same mistake with `host_mtu`. It was shown in unit tests only.

**Symptom.** With one `Idempotency-Key`:

| First response | Changed since | Retry |
| --- | --- | --- |
| Switchover, 200 | The flow has several destinations | 400 |
| Drain, 204 | The domain has reached its limit of drains | 400 |
| Undrain with `domain`, 204 | The domain has left the inventory | 404 |
| Drain, 404 | The element exists | 204, and it is drained |
| Revocation, 404 | A token has that name | 204, and it is revoked |

**Cause.** These checks read state before the parent looks up the stored reply, and the parent never saw their rejections. Only some of a drain's 404s asked for an earlier reply.

**Fix.** `ChangeSender.runCheckedChange` offers each such rejection to the parent as the key's reply. The parent stores it, or returns the earlier one, in one step. So a delayed attempt cannot take effect after a rejection either.

**Cost.** Such a rejection is one write to the parent's log, and needs the parent. Only its status is stored, since its text may name an interior element: a retry that would now pass gets the same status with another text.

**Not covered.** If a whole region leaves the inventory, the retry of a drain that names it as `domain` gets 422, since the gateway then hashes the request as an interior one.

**Tests.** Five of `IdempotencyKeyTest`, one for each row.
