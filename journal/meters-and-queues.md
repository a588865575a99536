# Meters and queues

Version 0.2.0 metered a hop to 16/15 of its reservation, before the segment label, with a burst of 1 s + 256 kbit, and had one queue. On a
10 Mbit/s link that was 98.6% reserved, a flooding neighbour cost the bystanders 1,691 of 2,440 packets. They now lose none of 2,412.

## Rates

An OpenFlow 1.3 meter runs before its entry's actions, and has no overhead for each packet.

| Option | Result |
| --- | --- |
| Reserve 68/60 of each request | Changes admission, which the workload format fixes. |
| Meter in a later table, after the push | Not tried. A switch may apply the pushes only at the output, and each flow would need another entry. |
| A packet meter beside each bit meter | Not tried. Doubles the meters, the scarcest resource. |
| **15/16 for each label still to come** | Holds for 60-byte frames. A flow of 1,500-byte frames gives up 11.6%. |

## Bursts

Every bucket must pass one full-size frame, and admission does not limit the number of routes. 625 routes of 16 kbit/s on 10 Mbit/s can
therefore burst 0.76 s under any policy, and no policy fits a 100 ms queue. The formula bounds the sum at 1 s, and the class queues hold that.
One route of 9.6 Mbit/s bursts 2.1 Mbit, against 10.5 before. Such a burst still delays its own class and those below it.

With smaller buckets, frames that a paused partition delivers together would be metered. The software meter lets them reclaim the tokens that
the full bucket discarded during their lag. Metering at each frame's own time was rejected, because a rate change moves the meter's clock ahead.

## Classes

Distinct (source domain, destination endpoint, class) among 120,000 flows, as an estimate of the routes: 12,021 with one class, 12,033 with
two, **12,343 with three**, and 15,235 with eight.

The MPLS traffic class was the first choice to carry the class. It also marks probes, and OpenFlow 1.3 sets all three bits at once, so each hop
would need two entries. The destination MAC address needs none, and is also there on a leg's last link, which has no segment label.

A first version of `OvsQueuesIT` expected frames of one queue in exact order. The last frame left as the 238th of 251, probably because the
datapath groups each batch by flow.
