# A damaged flow that ends in a paused domain stays pending for 3 s (since fixed)

[The allocator](../allocator.md) has since fixed this, and the test passes.

**Found by** the lab, in `wolders` `fiber-cut-domain-pause`; a model-made review named the cause.

**Cause.** A disconnected domain has 1.5 s to return before its flows are refused. A paused one keeps its connection, so each round waits for the endpoint timeout of 3 s.

**Failed attempt.** The commit "Refuse a repair that waits for a paused domain after the failover grace period" refused these flows once their domain had applied no command for 1.5 s. The test passed.
But a model-made tester paused only a domain's leader, with round trips of 20 to 30 ms on a busy machine. The failover then caused 178, 86 and 406 false refusals, against 0, 2 and 86 without the change.
It was reverted, since a wrong answer is worse than a late one. Within 2 s, the parent cannot tell a slow election from a domain that stays away, unless the other replicas report to it.

**Test.** `RerouteBoundTest.flowToPausedDomainIsReroutedOrRefused`, which is expected to fail.
