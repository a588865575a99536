# A lost barrier reply stalled a whole domain

**Found by** a model-made tester, with a proxy that dropped the barrier replies of one domain's switches for 0.5 s.

**How it showed.** After 60 s, new flows were `refused` and a delete was `pending`, although all later messages passed.

**Cause.** A session awaited only its latest request, so a reply to any later one ended the timeout of a lost reply. The barrier queue accepts only its oldest barrier, and every flush of the domain waited behind that.

**Fix.** The timeouts run for the oldest open request, be it a barrier, a role request or a read of tables or counters. A barrier reply that overtakes an open request proves the loss at once.
The switch is then unavailable, which releases the flushes, and is read again at its next reply.

**Cost.** One set entry for each open request. A switch that answers a read only after a later barrier, against the specification, is read again each time.

**Tests.** `SynchronizationTest.lostBarrierReplyBlocksNoFlush` and `lostReplyToATableReadIsRequestedAgain`. The tester's script passes.
