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

**Test.** `QueueAndMeterTest.burstOfANeighbourLastsUnderASecond` is expected to fail.
