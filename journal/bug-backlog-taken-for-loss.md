# A queue's backlog was taken for loss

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
