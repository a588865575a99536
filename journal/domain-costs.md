# The domains' CPU time, a second attempt

**Problem.** In the first 4 s of the cut of `wolders` without a plan, the 120 domain JVMs took 40 of 98 core-seconds, and 6 cores before the cut too.
The aim was to halve that. **It is missed:** the changes below remove about 8%, by a profile, and no run shows a shorter reroute because of them.

## Method

*Full* is async-profiler on every process of a full-size run on 32 vCPUs, for the 7 s from 3 s before the cut. There are two runs before the changes and one after.
The run after had a slower host, other thread priorities and shorter steps in the parent. Unchanged code took 1 to 1.45 times as long in it, and the domains' total *rose* from 52 and 53 s to 56.
So each figure is the time of the functions that a change touches, and is not corrected for that. *Small* is 4 domains, 600 switches and 12,000 flows on 8 cores, with the large network's options for domains.

## Work that was removed

Without the optimizing compiler a capturing lambda is a call into the JVM, a record's `equals` is a chain of method handles, and a stream runs a dozen cold methods.

| Change | *Full*, ms before | After |
| --- | ---: | ---: |
| Rounds of leg counters also wait between two steps of the parent, within their existing limit. This only postpones them. | 686; 1,088 | 134 |
| A condition's ID is the keyed hash of a fingerprint, not of each value | 460; 482 | 50 |
| No second search by rank unless a link that is too full has a less urgent hold (includes a part of the row above) | 396; 444 | 174 |
| Credits are applied in loops | 146; 148 | 0 |
| Failed routes are kept in a set, so repeating their notices scans no others | 286; 266 | 0 |
| The leader's check of its links is one pass, and keeps its result | 784; 742 | 442 |
| A tick no longer scans a switch's rules, nor opens streams | 446; 464 | 192 |
| A heartbeat reads the memory pools only if the heap is nearly full | 294; 274 | 32 |
| The disk's watchdog returns at once while no write is open | 208; 230 | 12 |
| A step tests the four connections only if it has something to do | 304; 248 | 106 |
| One flag tells whether a report has awaited events | 326; 320 | 134 |
| A report of counters or probes is not copied by the boundary filter | 324; 310 | 184 |
| Role requests and counter reads are copies of a template | 192; 164 | 4 |
| A change set is ordered without streams | 218; 204 | 68 |
| A switch with room reports a constant capacity | 174; 170 | 68 |
| Counters skip the table of rejections while it is empty | 228; 250 | 106 |
| Readings of flows' meters hash and compare no records | 428; 456 | 314 |
| The quorum's generation is kept, and outputs are matched in loops | 298; 362 | 178 |
| A list of holds is compacted when it has doubled | 196; 174 | 144 |
| Signature objects are reused: signing, apart from BoringSSL | 292 in the second run | 60 |

These showed no gain beyond the host's change: one native call for a digest's short fields (376 ms before, 404 after), `File.list` for the log's directory (256; 294),
and counter requests only to switches with a boundary port (420; 568).

Two changes remove messages, and were not measured. The switches to which a batch has just given the generation count towards the eight of a tick, which saves up to 16 writes a second in each domain.
Letting an append stand for a Raft heartbeat (3b800c5a) saved up to 10 requests a second. It was reverted: its gain was never measured, and a model-made review found that it could delay the warning of a full collection by one interval.

## Hops no longer wait for searches

A message's hops, probes and counter reads followed all its searches, which take a carrier 100 to 170 ms. Its acknowledgement then waited for a batch of its own, up to 50 ms later.
They now go first, and the acknowledgement waits for both their confirmation and the replies. So it still follows the holds that the searches displace, which was [the reason against](unplanned-cut.md#considered-and-not-built) this.
`HopTest` shows the order. The gain was not measured, since the only traced run had starved switches.

## What failed

| Idea | Result |
| --- | --- |
| The optimizing compiler in the domains, at niceness 19, from 1,000 calls on | *Small*, one run each: 14.7 core-seconds in the 3 s before the cut against 2.2, half of them in the compilers. Profiled code was four times slower, the load took 39 s against 6.6, and the judge found 877 false refusals. |
| More inlining in C1, and a tenuring threshold of 1 | *Small*, one run each: 2.4 against 2.2 core-seconds before the cut, and 3.3 against 3.5 in the storm. Not kept. |
| A quarter of the workload on 8 cores, as a model | The four parents took 9.5 of 16 core-seconds, and the domains only waited. |
| Reading flows' meters with the link tokens | Not built. Tokens go every 2 s and the reads every 3, so by the profile the further reads cost what the shared writes save. |
| Audits, tokens and meter reads that yield to a storm | Not built: each has a documented time to detection. |
| A young generation of 64 MiB | Not run. It would halve 2.2 s of collections, for 3.8 GiB. An idle collection takes 8 ms, so their number matters more than the survivors. |

## What remains

- **Round trips to switches:** about 30,000 in the storm's 4 s, estimated from the profile, at 0.3 ms each in the domain and the switch host together. Half are periodic.
- **Reports:** 5,000 in the storm and 5,700 in the 4 s before it, by a recording of the parent's inputs. Before the cut, 60% have only counters, which the parent's detection asks for.
- **Waking a thread** is a tenth of the domains' time, and Raft a fifth. No single allocation site has 5% of the bytes.
- **The lab's switches** were not changed. A switch thread forwards all due frames before each message, which takes a fifth of a core. In the run with the parent's threads at a high priority,
  each ran for 0.7 of 3 s and waited for 1.7, and three domains waited 3.4 s for a barrier. So the switches need a priority above the controllers', or a machine of their own.
