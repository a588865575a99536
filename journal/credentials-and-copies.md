# Credentials, copies and shared limits

A model-made review grouped these bugs by two causes: an operation did not name what it applies to, and a copy was read in pieces.

## Tokens after a restore

A restore lost later revocations. Release 0.4.0 had every child keep fingerprints of revoked tokens, and made the API wait up to 10 s for them. A token still
worked while the children were down.

| Option | Result |
| --- | --- |
| Suspend every earlier token, as the review proposed | Safe, but the documented restore then ends without a working token, and so does every script that follows it. |
| Each gateway vouches for itself | One that was down during the revocation accepts the token. |
| Resume all tokens once all gateways have vouched | A file from a nightly backup would revive any token. |
| **Suspend the stored tokens; keep those of `config.json` if all gateways vouch** | Chosen. |

A gateway saves a revocation before it acknowledges it, so the gateways' files together have all of them. Each file has a random ID, which the parent logs. After a restore,
each gateway repeats the revocations that the log lacks, and then shows its ID. Until all have, the configured tokens get 503; one wrong ID suspends them.
`token add` writes a new one into a gateway's directory. The children's fingerprints and the wait are deleted.

An older copy of the file had the same ID, and revived the token. A second file now has the first one's status change time, which no copy preserves, and a mismatch gives the file a new ID. An ID for each
start of a gateway was rejected: the documented restore may restart every process, and would end without a token.

**Limits of 0.5.0,** which [a hash in shared memory](bugs/bug-snapshot-revives-token.md) has narrowed since. A configured token works again if every gateway that knew of its revocation returns to a file system snapshot. Every disk then equals one without the revocation, for which the restore must keep the token. A backup of an earlier release lists no
gateways, so only a surviving file revokes such a token. With old or empty disks and no restore, the files are the only copy.

## Naming the subject

- **Backups** carry a hash of the authority's key and their time. I first planned a random ID in `config.json`, which existing deployments lack; every replica already has the key.
  A deployment that was initialized again needs `--other-deployment`.
- **`certificate sign`** returns a key's first certificate, and refuses a key whose certificate is revoked. Before, signing an old request also undid a revocation.
- **A release** takes `If-Match` with a hash of the quarantine and its evidence. A counter would have needed a stored field in two tiers. The top group sees only a region's last
  report, so the release also lists the kinds of evidence that were seen, and the region ignores it if it has another.
- **A retried drain** that would get 404 first asks for the stored reply to its key.

## Copies

An export is one response. A stream's copy begins with `reset`, and has ID 0 until its last event, which deletes `copy_sequence`.

| Rejected | Why |
| --- | --- |
| A snapshot for each stream | 128 slow readers could each keep every superseded record alive. |
| The real ID once the copy passes its starting sequence | A flow that changed meanwhile is still unsent, and old disks can put it before that ID. |
| A named event at the copy's end | Clients of earlier releases take every event but `reset` for a flow's. Only a stream that starts now has the new `position`. |

**Cost.** An interrupted copy starts again, and a reader that never catches up never gets an ID.

## One token's share

A client that repeated a batch of 2,000 stale conditions filled the reply cache with 413 batches, and blocked every client's batches for 15 minutes. One token could also hold all
128 streams, and each other limit of a gateway.

| Option | Result |
| --- | --- |
| Store no reply to a request that changed nothing | A delayed attempt could then succeed after its client had seen it rejected. |
| Deflate the replies | Two versions of zlib may write different bytes, which would split the replicas. |
| A fixed half for each token | It halves the throughput of a deployment with one client. |
| **Count the other tokens' usage as two thirds** | One token keeps the old limit, the next gets a third of it, and the sum stays below 1.5 times it. With three quarters, a token at the last tier, 64 MiB, would still block the others' batches at 48. |

Rejections are also stored by their differences from the one before: under 14 bytes each in `AccessTablesTest`, instead of about 60. The script now sends all its 800 batches without a 429.
Queued batches and reads take turns by token.

**Not shared.** The flow limits; the parent's backlog [is shared now](bugs/bug-one-token-fills-backlog.md). About ten tokens that each exhaust a limit leave nothing.
