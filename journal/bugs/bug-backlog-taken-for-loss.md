# A queue's backlog was taken for loss

Since then, the test of a backlog in a domain without controllers passes, and the other two pins were [replaced as limits](../replaced-tests.md#pinned-tests-that-asked-for-more-than-the-promise).

**Found by** a model-made fault test, on Open vSwitch.

**Symptom.** Conforming flows of priority 4 started together, and a flow of priority 0 waited 1.5 to 2.5 s in a queue. On the first boundary link, its only
path was shut and it lost 37%. Inside a transit domain, it showed `packet_loss`, and the honest domain became `suspect`. No queue dropped a frame.

**Cause.** A check's probe crossed the first link in queue 0, and so overtook data, which counted as proof of loss. And a packet timed out after 300 ms once
the switches had answered pings, or after 2.5 s, although the queue model allows 3 s.

**Fix.** A check's probe uses the route's queue on every link. The long timeout comes from `QueueModel`. The short one stays, but a domain now reads its port
counters with each ping, and does not answer while a link has used 60% of its capacity since the previous one: a link with a backlog is never idle. The parent
sends the boundary links' capacities with the ping, since no domain's inventory has them. Regions relay pings. Across a domain without a session, the short
timeout moves flows, and only the long one shuts a route. A route that a plan has activated is shut for its missing
probes only if all domains before its last counter answer pings. The software switch now counts a frame as transmitted when it leaves the queue, as hardware does.

**Rejected.**

- Only longer timeouts: a blackhole that drops probes would keep its flows for over 3 s.
- A second probe in queue 0 along the whole route. It needs no controller, but a second entry for each hop, and it opens BFD's queue to a neighbour.
- A bound from the reservations: on fully reserved links it equals the long timeout, however idle they are.

**Cost.** A ping reads each switch's port counters. Total loss that includes probes is found after 2.5 to 3 s in a child with a busy link, or in a region one of whose
domains answers no pings. `CounterRequest` has two more fields. While data arrives, a check sends 20 probes, and then one a second.

**Still open.** A new route's probe has 750 ms, so a longer backlog in a transit domain fails the route, and its flow waits for another attempt. That time is the deadline which
bounds a stalling domain, and a liar can always claim a backlog. Only the rejected probe in queue 0 would remove this.

**Test.** `QueueBacklogTest`.

## Three more ways

**Found by** a model-made tester, on Open vSwitch, after the first fix. Each shut a working path, which lost from 45% to 92% of its packets.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The backlog is at a switch without a control connection. | The domain answered pings without that switch. | It answers none while a switch is disconnected and not dead. |
| It is in a region's domain whose controllers are down. | The region answered pings without that domain. It also counted the route at its next domain, so the top group placed the loss before the region. | The top group treats a region that reports an unreachable domain like a domain without a session. A region with a domain that is not healthy counts as part of a span that ends at it. |
| Priority 7 reserves 96% of a link, so priority 0 waits 4.5 s. | The long timeout holds only for two thirds, and nothing admits by that. | A child reports a link that has used 85% since the last ping. A timeout then moves flows, but shuts no route. |

**Failed attempts.** A region that answers no ping while a domain is down took over 3 s to move flows off a cut inside that domain. Pinging every region at the end of a span
delayed the suspicion of a lying region from 5.1 to 7.2 s in `RegionTest`.

**Cost.** Total loss that includes probes is found after 2.5 to 3 s in a domain with a disconnected switch. Beside a saturated link, or a liar that claims one, a flow that
loses all its packets and has no other path stays `degraded` and is not refused. `RouteCounters` has another field.

**Still open.** A flow shows `degraded` after a backlog beyond its class's delay, or of over 450 ms in a domain without controllers (its test is expected to fail). Only a child that can read the
saturated link reports it.

A model-made tester also saw such a backlog make its honest domain `suspect`. Excusing a domain that reports a saturated link would let a blackhole evade detection for
good. `saturatedLinkMakesNoDomainSuspect` is expected to fail.

## Attempts at the three open tests

Each attempt made its test pass, and was discarded. In each case the parent has the same inputs for a backlog as for a fault, until the queued packets arrive. That is after 2.5 s
or more, and a flow must leave a fault within 2 s.

| Test | Attempt | Result |
| --- | --- | --- |
| `backlogFailsNoNewRoute` | A new route's probe gets the delay of its class. | A domain that drops probes held flows beyond its deadline: six tests failed, in `DeadlineEvasionTest`, `BehaviorTest`, `BlackholeTest` and `RerouteBoundTest`. |
| `backlogInADomainWithoutControllersIsNoLoss` | Only the long timeout applies across a domain without a session. | Flows stayed on a cut in such a domain: `BlackholeTest.idleFlowLeavesCutInDomainWithoutControllers` and `DetectionTest.stormOfOwnFlowsDoesNotDelayDetection` failed. |
| `saturatedLinkMakesNoDomainSuspect` | A timeout beside a reported saturated link is not held against the domain. | The link is interior, so only the domain's own word shows it. A blackhole that claims one, and drops the checks' probes, would never be suspected. The test's own domain delivers none of those packets. |
