# A lagging gateway used stale tokens

**Found by** two model-made testers, on real processes.

**Symptom.** A gateway that was paused, busy or cut off served flows and the audit log to a revoked token, and answered 401
to a new one. The command line does not retry a 401, so it failed although another gateway was healthy. An open event stream
got events for up to a second after its revocation, and a read with `?wait=` for up to a minute.

**Cause.** The gateway authorized from its copy of the tokens when a request arrived, and never again. `/v1/caller` and
`/v1/endpoints` did not ask the parent at all.

**Fix.** The parent sends token sets and replies in one order, so the reply to any request proves that the copy was current
when that request was sent.

- Every response body and every error but 401, 429 and 503 waits for such a reply, and checks the token again. Most handlers
  have asked the parent already, and need no further request.
- A change is exempt, since the parent checks its caller. A second check could answer 401 to a change that was applied.
- An unknown token, or too low a role, is rejected only after such a reply. Concurrent requests share one.
- A stream checks its token before each write.

The same review found that the client gave up at the first gateway with an invalid certificate. It now tries the others.

**Rejected design.** A round trip before every handler is simpler, but adds one agreement to the latency of every request, and
delays the 429 of an overloaded gateway.

**Cost.** `/v1/caller`, `/v1/endpoints`, a 400, a 403 and the 401 of an unknown token take a round trip to the parent, and
become 503 without it.

**Tests.** `StaleTokenTest`; `FailoverTest.clientSkipsGatewayWithInvalidCertificate`.
