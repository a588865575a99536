# Evidence inside a domain

`ok` meant that no check had complained. Model-made trials on Open vSwitch showed `ok` on a standby that dropped every frame of full size, for 20 Gbit/s over ports
of 10 Gbit/s, and while a port dropped a host's merged TCP frames. Ten losses of signal left no alarm. The reverse happened too: a switch that returned its instructions in
another order made a flow `down` that delivered 1,377 of 1,377 packets.

## Equivalent tables

Entries are normalized as they are read, so the comparison is still one of bytes. Only entries that then differ have their commuting actions sorted.

| Option for meters | Result |
| --- | --- |
| A tolerance everywhere | Dropped before it was run. A synchronization would skip a real change of 1%, and the flow that caused it would lose packets. |
| A tolerance in audits only | It cannot cover every cap, and a wide one hides an altered burst. |
| That, and beyond it: write the meter again, and believe the switch if it reports the same values | Chosen. An altered meter is reported 0.5 s later than before. A new leader rewrites each rounded meter once. |

## A token each second

| Option | Messages a second for one link | Why not |
| --- | --- | --- |
| A small token in each direction, and one of full size now and then | 4 | Two mechanisms, and a small MTU is found after the parent has blamed the domain. |
| One loopback token of full size; both sizes in each direction only after a miss | 2 | Chosen. It takes 12 kbit/s of a link. |

A verdict about the MTU rests on order: the small token arrived, and the large one before it did not. No delay can fake that, so a starved controller cannot reach it. With 10% random loss,
three misses in a row would occur once in 1,000 tokens, so it takes five. On a boundary link each end judges what it receives, which needs no reply, and no new entry: label 13 already went to the controller there.
Silence on a boundary link proves nothing, since the neighbour's controllers may be down. That stays with the parent's probes.

**Wrong guesses.**

- One set of impaired links seemed enough. But a flow that leaves an impaired link takes no other, so one permanently slow port would have kept flows on a link that delivers nothing. There are two sets.
- The domain's own last resort seemed enough. A carrier with one interior link offered it, although another carrier had a stable path. The parent now asks first without such links.
- Not blaming a domain for a loss that its port explains was not enough. The route was shut, since nothing but probes arrived, and the repeated failures made the domain slow.
  A liar could claim such a fault for every loss, so each excuse makes the link before it a last resort.
- Reading `rx_dropped` was to show the merged frames that Open vSwitch drops. Version 3.1 reports 0 there: in one run the port had received 155 frames, and its entry 44. An access port's received
  frames are now compared with its flows' meters, and, only if they exceed those, with the first table's misses and other entries too. That took 65 s on Open vSwitch, and 100 s of unadmitted datagrams, 2 ms apart, raised nothing.
- On Open vSwitch, a domain became suspect just after a small MTU was repaired, because the proof of the loss followed the end of its cause. It can precede the verdict too. An excuse now outlasts its fault, and withdraws an earlier report.
- A lossy leg was reported up to 1 s before its links became a last resort. The domain offered the same leg again, and the flow stayed for another minute.
- An audit named flows by their versions. A flow that moved before the next audit showed `degraded` although it still lacked its entry.

An outage that ends within the round trip of an echo is never confirmed, so outages are counted before that. Counted drops move no flow: one frame with a bad checksum would move thousands, for good. The checks of loss move them if it lasts.

## Counting at both ends of a leg

| Option | New entries | Result |
| --- | --- | --- |
| An endpoint label for each last leg, as a model-made review proposed | one for each leg: by that review's figures 11,000 in the largest cut, on the reroute's critical path | Not built. It also changes the rules that an upgrade and an adoption must read. |
| The sum of the meters that feed an exit counter or an access port, against that counter | none | Chosen. It cannot always tell which of several legs loses. |

A last hop's meter also counts probes, which never reach the endpoint, and a neighbour can send any number. They are added to the received packets, and so are those that the port's probe meter counted and the controller never got.
A meter counts only between two readings, so every change errs towards no finding. Flows move only off a leg that is singled out, or a neighbour's own loss could move others' flows to the same endpoint.

The review expected this to replace the loopback check of disconnected switches. It cannot: in `InteriorVerificationTest.flowLeavesADisconnectedSwitchThatHasLostItsTables` the disconnected switch has the exit counter. That check stays.

## Cost

`lab generate --domains 4 --switches 600 --flows 10000`, then `lab up`, on 4 cores of a busy 32-core machine. One set of processes, with the checks switched on and off for alternating windows of 30 s. Cores used:

| Checks | Domain replicas | Switches | Parent, which they do not affect |
| --- | --- | --- | --- |
| none | 0.53, 0.46, 0.47 | 0.096, 0.082, 0.084 | 1.28, 1.13, 1.20 |
| tokens and ports | 0.49, 0.44, 0.49 | 0.110, 0.098, 0.111 | 1.15, 1.01, 1.17 |
| those, and legs | 0.60, 0.53, 0.50 | 0.130, 0.118, 0.109 | 1.34, 1.20, 1.13 |

The machine's speed drifted. Relative to the parent, the domains need 6% more for tokens and ports, and 10% with legs. The full size was not measured, nor what audits that no longer yield cost a reroute.

## Healthy links down on one machine

On 154a9aa8, with eight Open vSwitch labs side by side on 32 virtual cores, ten fault scenarios failed. Seven showed links down, two raised a
`flapping` alarm after a relay was inserted into a link, and one found a flow without a path. No logs were kept.

| Guess | Measurement on another machine | Result |
| --- | --- | --- |
| One replugged cable counts as several outages | `ovs-ofctl monitor` on both bridges, for a port that is deleted and added, and for a lost signal | One outage at each end. A port is `LIVE` only once BFD is up. |
| Tokens of full size or the queues delay BFD | The nine short scenarios on fc26c84b, each on 4 cores | All pass. |
| A starved daemon, or a bug that was fixed since | The same on 154a9aa8, each on one core (the probe flood on two), up to seven at once, at a load average of 120 to 230 | All pass. No BFD session expired in the eight whose daemon logs were kept. |

The cause appeared later, when three tests of `OvsHostsIT` lost 1.1 to 1.2 s of packets in two runs of all tests, and their `ovs-vswitchd.log` files were kept. A change of the controllers
was the first guess, and was wrong. The daemons logged poll intervals of 1 to 3.3 s with under 20 ms of CPU time, at one instant in up to 15 daemons of three labs, and "Control Detection Time Expired" on links that no test had cut.
`OvsDifferentialIT`, which has no controller process, saw a port go down in the same run. So the switches stalled for over three BFD intervals, despite a niceness of -10, and took healthy links down.
Whether they waited for the machine's host or for a kernel lock is unknown. Beside them ran 84 JVMs of four labs and the simulator's 32 threads.

The tests on Open vSwitch now run one class at a time, after the simulator's, and so do the four labs of `OvsHostsIT`. Their assertions, traffic and BFD interval are unchanged. A longer interval would have hidden the stalls, but it changes what a silent cut tests.
