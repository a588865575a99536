# The software switch: liveness, cost and evidence

The lab needs 6,000 switches on a machine that also runs 123 controller JVMs. They must forward 139,000 packets a second, absorb a burst of
table changes, never report a failure that did not happen, and leave evidence that no controller has touched.

All numbers are from a 32-vCPU AMD EPYC virtual machine with a load average of 40 to 250 from other jobs, mostly single runs. Differences under
about 20% are noise. "Benchmark" means the recorded tables of one full-size run, loaded into switch hosts without controllers, on 4 cores.

## Liveness that starvation cannot fool

A BFD timer at the receiver expires whenever the sender is paused for 300 ms, which happens on 2 cores. A longer timer misses the detection target.
Instead, the sender ends each round of hellos with a marker on the same lossless, ordered channel, and only a marker can count a hello as missed.
A paused sender sends no markers, so it delays detection and nothing else. The price: a host that dies looks paused, so a separate 30 s limit takes its links down.

The same reasoning gave each partition a discrete-event clock. After a pause, frames run at their own times, before any later table change, so meters
see no burst and the packet evidence agrees with the table evidence. A small run at a load average of 557 had no consistency violation.

## Forwarding cost

The guess was 1.2 µs for each pass through a switch. It was about 2 µs, nearly all of it cache misses: a million entries over 6,000 switches, on cores that the
controllers keep evicting.

| Step | Result |
| --- | --- |
| First version: a hash map for each mask, traffic spread over 1 ms slots, 2 hosts of 8 threads, G1 with a 10 ms goal | benchmark 3.6 cores; 6 to 7 cores in a real run; 2.8 µs a table change |
| One bucket array for each table, and no probe for a tuple of another Ethernet type | 2.3 µs a change. Forwarding still saturated the 4 cores, so its gain was not measurable. |
| Transparent huge pages alone | no measurable gain, for the same reason |
| Together: 25 ms slots grouped by source switch and destination domain; one host without UDP; a pre-touched parallel-collector heap with huge pages; meter statistics encoded without openflowj | benchmark 2.5 to 3.1 cores, 1.5 µs a change; 4.1 cores and 3.7 GiB (from 5.3) in a real run. These were not measured one by one. |
| Key words as fields of the entry instead of an array | 15 to 17 µs a packet against 17 to 18: within noise, so not kept |

Table lookup is still 37% of the switch threads' time, on the first touch of each entry. In the storm, executing table changes is 6%, and socket writes
are 13%. Netty's native epoll transport was not tried: `epoll_wait` and the selector together are about 5%.

Wrong at first: the traffic source made up every missed packet after a stall, ahead of the controllers' messages. In a storm those waited over a second, and
controllers routed around healthy switches. Now only the sampled flows catch up at once. Letting the others never catch up cost them 3.8 s of a
20 s run on a busy machine, so they do it at up to twice their rate. Also wrong: declaring a flow waited for the hosts, which delayed the lab's
requests by seconds on a starved machine.

## paths.jsonl

All four versions wrote the same 280,000 lines from one recording of 3.1 million changes.

| Version | Wall time on 4 cores |
| --- | --- |
| Apply changes in time order; an index from each lookup's hash to its flows says which to trace again | 33 s |
| The same with flat lists in the index, the Ethernet type filter, and the changes before time 0 in parallel | 24 s |
| Also reuse a trace beyond the ingress switch when only the ingress entry changed | 21 s; not kept |
| Keep every entry with its interval; a trace returns the time at which it may change; switches, then flows, in parallel | 6.8 s |

The guess was that redundant traces were the cost. It was again the cache misses of the necessary ones, so only parallelism helped, and that needed
tables that are read-only. The last version also needs no dependency index. The first two are in the history before the commit
"Replay table changes from per-switch histories, in parallel by switch and by flow".

## Cost at full size

Measured with 6,000 switches and 120,000 flows (139,000 packets a second, 12 links each) on a 32-vCPU AMD EPYC virtual machine that other jobs were
using. Forwarding is bound by memory latency, so a loaded machine costs more. A flow's frames follow a chain of exact-match cache elements, one for each switch of a host, which
a change of an overlapping entry invalidates. Every frame is still counted, metered and queued at each switch.

| Work | Cost | Method |
| --- | --- | --- |
| Forwarding and recording | 1.9 cores | thread CPU time, with a run's tables and no controllers |
| One table change, without TLS | 0.8 µs | thread CPU time over 3 million recorded changes |
| One batch of messages, with its reply over TLS | about 20 µs | a profile of a reroute |
| `paths.jsonl` from 3.1 million changes | 7 s on 4 cores | wall time |
