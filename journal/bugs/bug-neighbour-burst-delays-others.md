# A lying neighbour's burst delays other domains' flows (open)

**Cause.** A hop's meter must pass the backlog that an honest neighbour's queues can release at once, which is 0.75 or 3 s of the route's rate. A liar can send the same frames at the same times.
[A smaller burst](bug-meter-limits.md#a-hops-burst) loses conforming packets, so only the queues after the meter could isolate it.

**Attempt, in a model only.** A model-made fluid model in steps of 1 ms has one link and frames of 128 bytes. A liar has reserved 50% of it and sends each route's whole burst at once; a steady bystander has 10%.
The table has the bystander's longest delay in seconds.

| Liar | One queue for each class, as now | Fair queues by route | Fair queues by entry port |
| --- | --- | --- | --- |
| One route in the bystander's class | 2.2 | 0 | 0 |
| 20 routes in that class | 2.2 | 5.0 | 0 |
| Priority 6 or 7, above the bystander | 2.0 | 2.0 | 2.0 |
| Priority 3 to 5, above the bystander | 6.9 | 6.9 | 6.9 |

Fair queues by route make it worse. Those by entry port help only in the first domain, since the next one receives both on one port. Neither helps a lower class, which strict priority starves until the burst has left.
The last row also exceeds the 4.5 s that the manual gave, which is the burst's own length: the liar's steady rate prolongs the wait.

**Not built.** A queue for each route, with its reserved rate as its weight, would isolate every case. OpenFlow 1.3 cannot create queues, so a controller would need another channel to each switch, and classes would no longer be strict.
Demoting a burst instead of dropping it needs a meter's remark band, which Open vSwitch rejects.

**A smaller backlog, computed and not built.** The hop's backlog must cover the wait of the lowest class behind honest bursts, which depends only on the share of a link that flows may reserve.
The table is for flows of 16 kbit/s, frames of 128 bytes, and a liar that has nearly all of that share. Times are in seconds.

| Reservable share | Backlog that honest flows need | The liar delays its own class by | And a lower class by |
| --- | --- | --- | --- |
| 60%, as now | 2.7 | 2.9 | 14 |
| 60%, with no backlog at all | | 0.7 | 3.4 |
| 40% | 0.9 | 0.9 | 2.0 |
| 30% | 0.55 | 0.6 | 0.9 |

So no size of a meter suffices at 60%: the bursts that the liar's flows are entitled to already hold a lower class up for seconds. 30% would, at half of every network's capacity.
An existing deployment could not reach it without refusing its flows, and would need today's backlog until then. Charging each flow for its burst instead refuses slow flows that fit by the documented rule, and leaves the last column above 2 s.

What would keep the capacity is a shaper for each route. On Open vSwitch, a hop could write its rate into the frame, and an eBPF filter at each link could demote the excess. That reorders an honest backlog, rewrites a hop's entry at each change of its rate, and exists on no other switch.

**Test.** `QueueAndMeterTest.burstOfANeighbourLastsUnderASecond` is expected to fail.
