# A domain with much state never got a session

**Found by** a model-made tester, on real processes, in three forms.

| Trigger | Message | Limit |
| --- | --- | --- |
| A leader's crash, with 60,000 refused flows | Hello of 8.8 MB | 8 MiB |
| A restore of the parent, with 45,000 flows or 1,000 streams of 16 receivers | Hello of 10.1 or 12.2 MB | 8 MiB |
| One batch of 3,400 such streams inside a domain | Commands of 37.4 MB | 32 MiB |

**Symptom.** The receiver closed the connection, and each new session repeated the message. The domain's flows were `domain_unavailable` or `unknown`, and deletes could not help, since they need a session.

**Cause.** These messages grow with the flows, and their limits were constants.

**Fix.** A large message between tiers, or to a gateway, [travels in parts](../messages-in-parts.md). By reading, three more places had the mistake: a store entry could exceed what a replica may copy, 2,000 wide flows exceeded a message of the feed,
and a region dropped a survey of over 160,000 entries, which an honest domain can have. A gateway's window of batches now counts each receiver of a stream.

**Cost.** A Hello beyond 12 MiB takes a second for each further MiB.

**Tests.** `LargeStateTest.restoredGroupOpensASessionWithADomainOfWideStreams`, `MultipartConnectionTest`, `LargeAppendTest`.
