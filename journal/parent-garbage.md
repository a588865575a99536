# The parent's searches and garbage in an unplanned cut

**Problem.** In the first 4 s of the unplanned fiber cut of `wolders`, the four replicas spent 9.3 core-seconds on their helpers and 6.7 in the collector. Each allocated about 1.6 GB,
so a young collection of 270 ms stopped all four in nearly every storm.

## Method

*Offline* figures come from executing one replica's recorded inputs again, on five cores of a busy machine. Checksums of all outputs and log writes showed that no decision or byte changed.
Equal code took 2.2 to 3.4 s on the controller's thread, so CPU times are compared as a ratio to that thread, or between simultaneous runs. Allocation is repeatable within 5%.
*Real* figures come from single profiled runs of all 127 processes. Every figure is of one run.

## Each change

| Change | Effect by itself |
| --- | --- |
| `ShapeWriter` encodes a request's shape, in place of the generated builders and a cache of shapes | *Offline:* the helpers' allocation fell from 892 MiB to 633. The ratio of their time did from 0.89 to 0.80. |
| Arrays for a candidate's plans, goal trees computed by domain, and no lookup of premises for a domain without any | *Offline:* 633 MiB to 496, and 0.80 to 0.71. With the first change, *real:* 9.3 core-seconds to 7.8. |
| `MaxTenuringThreshold=0` | The survivor space overflowed at every collection, and the next one copied its 110 MB again. *Real,* with both changes above: pauses of 260 to 287 ms became 155 to 213. |
| Promotion buffers of a fixed 4 KiB | *Offline,* simultaneous: scanning the cards of old objects took 53 to 142 ms in a collection, against 223 to 241. Copying took 230 to 420 ms in both. |
| Helpers compute the size of a batch of requests | Not measured. *Real,* it had taken 19 ms of each controller's thread. |
| Helpers decode a batch's large messages while it waits for the controller | *Real:* decoding took 50 ms of each controller's thread, against 81. |
| Gateways have output threads of their own | Not measured. *Real,* one thread had encoded 190 ms of a gateway's records between the commands of a quarter of the domains. |
| `IdleCollector` empties the eden in quiet times | *Real,* on a slow host: three replicas had no collection in the first 3.6 s. The fourth began its idle collection just as the cut came, and paused for 327 ms. That storm took 21 s at p99, for a cause that was not isolated, so no gain at p99 is shown. |

**The idle collection's cost.** With 120,000 flows, a quiet replica allocates about 55 MB a second, so it collects every 5 to 7 s instead of every 30. Each collection took 0.2 s of CPU time to fill the eden,
paused the replica for 13 to 57 ms, and promoted about 25 MB. The first one after the initial load took 170 to 250 ms. A cut meets an idle collection in about one case of twenty for each replica, by estimate.

## Wrong guesses

- **That negotiations in progress are the survivors.** A histogram 1.45 s after the cut showed 68 MB more live data than before it, of which about 20 MB were negotiations. The rest of the 210 MB were flows from the
  initial load, which had ended 8 s earlier and had not been collected since. So the negotiations were not made smaller.
- **That distances are computed for many views.** A storm has two or three. They take a tenth of the searches' time, and threads with the same goal now divide them.

## Tried, and not kept

| Option | Result |
| --- | --- |
| The parallel collector, which has a cheaper write barrier | *Offline,* simultaneous: 2,763 ms on the controller's thread against 2,966, and no shorter pause. Its full collections would stop all replicas for seconds. Runs in sequence had suggested 25%, which was noise. |
| Uncommon traps, without which the compiler eliminates no iterator of a `List` (15% of the garbage) | *Offline:* about 80 MiB less on the controller's thread and 70 on the helpers, but 2.5 s of compilation in the storm against 0.9 |
| `AlwaysPreTouch` | Not run in a storm. *Real,* 40% of the collector's time was the kernel clearing fresh pages. It would keep 4 GiB resident for the smallest network, and lengthen each restart. |

An [earlier idle collection](unplanned-cut.md#the-design-that-lost-no-collection-in-the-storm) needed a young generation of 3,600 MiB. This one keeps the size, because a storm now allocates less.

## What stands in the way

- The searches' profile is flat, and mostly first reads of a negotiation, its answers and its flow's paths on another core. Their time fell by a fifth, not by the half that was the aim.
- Before the cut, the agreement and its I/O take 1.8 cores in all: system calls, TLS and ECDSA for up to 100 batches a second. No part is above an eighth.
- A published record is still encoded for the log and again for each gateway, which takes 0.85 to 1.3 core-seconds in a storm.
