# A warm takeover

**Problem.** A flow with a standby stayed down for 1.5 to 2.3 s if its source's leader hung at the cut. The followers waited for one election timeout (1 s or more).
The successor then missed the neighbours' three notices of the failed routes, and learned of them only from the parent, after its Hello.

## What was built

- **A limit of silence apart from the election timeout** (`FailureDetector`). Heartbeats come every 100 ms, and a punctual leader is given up after 250 ms. The limit grows with
  the square of the heartbeats' recent lateness plus the follower's own scheduling delay, up to the former timeout. A starved follower thus behaves as before.
  A new leader starts at the whole timeout, so that the load of one takeover causes no second one.
- **Notices are repeated for a new leader** (`NeighbourChannel`). A neighbour's new token means a new leader, which gets the notices of the last 750 ms with their original times.
  It selects standbys before its Hello, and without the parent. `WarmTakeoverTest` shows that.
- **A cheaper comparison of the switches' tables.** Entries that are already normal are no longer copied.

## False failovers

The first version added only three times the lateness. Two runs of `wolders` on a busy machine had no false failover with it. One on a machine so starved that its start took over 2 minutes had 27,
of which 20 at limits between 307 and 561 ms: a jitter of 20 to 100 ms predicts pauses of ten times that. The square gives most of those the whole timeout. It has had no soak test.

On 15 machines that lost up to half of their CPU time to other tenants, 18 sessions ended during one load with the first version, and a starved successor took up to 25 s to return.
A false failover thus costs far more than a slow one. Lateness now has a half-life of 4 s instead of 2 s, and after a failover for silence the followers use the whole timeout for 10 minutes.

A punctual leader's first long pause still causes a failover. That happened twice in a run of 4 minutes on `small`, once while the same machine stalled its switches for 9 s.

## Full collections

One cause of such a pause needs no starvation: the serial collector's full collection, which every leader reaches sooner or later. A leader now warns its followers with each heartbeat while the survivors of the next
young collection may not fit into the old generation (`HeapMonitor`). They then allow the whole timeout. A limit of 500 ms for all would have covered only a part of the pauses below, and slowed every takeover.

One soak of 30 minutes had the warning: 5 domains, 400 switches and 12,000 flows on 4 shared cores, with small heaps, and a cut, a repair and `flow reoptimize --all` in a loop. No soak without the warning stands beside it.

| Period | Full collections | Elections |
| --- | --- | --- |
| The first 5 minutes, while other work took nearly all CPU time | 3, of up to 12.5 s; young ones took up to 16 s | 20, all after at least 1,197 ms |
| The other 25 minutes | 18, of which 12 took 250 to 600 ms | 2, at the two collections that took over 1.1 s |

So the short limit caused no election, and a pause beyond the whole timeout still does. After the starvation, and after a longer one with 18,000 flows, no flow stayed `domain_unavailable` and no domain suspect.
In the round that was sampled, the reoptimization installed again all that the cut had left refused.

## Options not built

| Option | Why not |
| --- | --- |
| A fixed timeout of 300 ms | A storm delays a domain's threads by more than that on a busy host. |
| A follower that keeps a built controller | It would save the build below, but cost every follower the leader's heap, and CPU time for each change. |
| Inspect only what changed after a failover | The parent stores only a path's totals, so it cannot tell which legs a new leader has changed. Inspections [wait for the repairs](silent-children.md) instead. |
| `MaxTenuringThreshold=1`, to shorten the collection during the build | No gain was measurable. |

## What a takeover costs

CPU time in ms of one takeover of a `wolders` domain, without network or log; single runs on a shared machine. The first two rows had a busier machine than the last.

| Domain | Build | Collection | Read and compare the tables |
| --- | --- | --- | --- |
| `carrier-7` | 66 | | 168 |
| `grid-23`, 8,540 flows | 360 | 160 | 340 |
| `grid-23`, with the cheaper comparison | 150 to 200 | 90 to 240 | 110 to 140 |

## What stands in the way

One run of `fiber-cut-leader-pause` with the first version, on 32 cores of which the host took 4 to 10, so that other times were two to three times as long as usual:

| From the cut, for three carriers | ms |
| --- | --- |
| A follower stands for election | 255 to 285 |
| It leads, and has built its controller | 575 to 905 |
| Its session with the parent opens | 1,215 to 1,725 |
| Outage of a flow with a standby, p99 | 1,461 |
| Reroute, p99 | 11,200 |

- **A plan's activation does not outlast a child's failover.** It waits a third of a deadline, and reads no Hello meanwhile. So 26,289 flows were negotiated instead of activated, at the pace of a cut without a plan.
  The entries would have to stay valid for a second activation, with their flows held back for it. That is not built. On a quiet host the same scenario took 4.1 s at p99, and a flow with a standby was down for 614 ms.
- A carrier announces a failure only through a synchronized switch, so the build and the reading of its tables precede the standbys of its transit flows.
