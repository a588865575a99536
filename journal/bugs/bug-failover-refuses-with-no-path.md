# A domain's failover in a region refuses new flows as `no_path`

**Found by** a model-made tester, on real processes, in 6 of 6 kills of a domain's leader.

**Symptom.** A flow that is put during the election is `refused` as `no_path` for 0.2 to 0.5 s, and then installed. With two tiers it stays `pending`.
The tester also saw it once for about 1 s after a region's handover. Another saw it once for a forwarding flow, while its destination's region was paused, beside a cut and a forging parent replica. That is not traced.

**Cause, by reading.** The new leader changes its ports' tokens before its Hello, so its links are unconfirmed. The region keeps the domain's costs for the election,
but advertises its own without those links. The top group sees an available region with an unreachable endpoint.

**Failed attempt.** The region set `omits_domains` while a domain with retained costs had an unconfirmed link. The test then saw `domain_unavailable`, but still `no_path` too;
that remainder was not traced. For a domain at the region's border, whose unconfirmed link is the top group's, it saw only `no_path`. The change was reverted.
A whole fix must tell a link in its handshake from one that never confirms, in every tier.

**Fix.** A region says that it awaits a domain while one has no session, or has unconfirmed links in the first 250 ms of its session. The top group then counts the region's links and interior
as unknown. See [the children's side of the allocator](../allocator-children.md#unknown-is-not-down).

**Test.** `RefusalReasonTest.failoverOfADomainInARegionGivesNoFlowTheReasonNoPath`.
