# Interior drains could arrive late, or without an audit record

**Found by** a model-made review (the late attempt), and model-made testers of the API (the reused key).

**How it showed.** An attempt that a paused gateway delivered late reversed a later acknowledged drain or undrain. A second interior drain
with the `Idempotency-Key` of the first got 204 and took effect, with no audit record. `POST /v1/tokens` with another request's key got 201.
Drains inside a region had both faults too.

**Cause.** A gateway had the parent audit the change, and then sent the change itself, in no order. It cleared the request's hash, from
which the parent could have guessed the element, so the parent took any request with the key for a retry. A token's creation ignored the key.

**Fix.** The change itself is now the audited command: the parent logs it, encrypted by the domain, and delivers it in the order of its log.
A gateway can no longer change a domain or a region directly. The request's hash is keyed with the caller's secret. A token's creation uses
the key, and a retry that would return a secret that was not stored gets 409.

**Rejected.** A sequence number from the parent on the gateway's direct request. It orders the attempts, but an audited change could still
never happen, and the [loss of a domain's disks](bug-lost-decisions.md) needs the parent's copy anyway.

**Cost.** An interior drain needs the domain's session with its parent, and gets 503 without one. A read of interior drains costs one more
request to the parent. The protocol changes.

**Tests.** `InteriorDrainOrderTest`, `IdempotencyKeyTest`.
