# Labels and the order of switch changes

## Problem

120,000 flows need explicit paths through 6,000 switches, and an update must never mix two versions. Entries per flow on
every switch would make a fiber cut cost millions of rule changes, and tie every transit domain to every flow.

## Scheme

A packet has at most two labels. The bottom one is the route (or, in the last domain, the endpoint); the top one is a
segment, the rest of a leg. Only the ingress switch knows a flow.

- A segment is identified by its output and its next label, so the legs of a domain form a suffix tree. An entry is created,
  counted, drained and deleted, and never modified.
- Labels and meter IDs are per switch, next-fit, and free only after the switch has confirmed the deletion. Lowest-free
  allocation would reuse an ID at once, which turns any late packet or stale entry into a misdelivery.
- The log holds each leg with its labels. Segments and their reference counts are derived from the legs, so there is one
  kind of record and no count to get wrong.

Measured by running the `wolders` workload through the simulator's cluster (119,820 flows installed):

| | |
| --- | ---: |
| Routes / hops / legs | 33,150 / 108,397 / 97,495 |
| Segment entries, if each leg had its own | 587,333 |
| Segment entries with shared suffixes | 212,241 |
| Most on one switch, before / after the fiber cut | 223 / 248 |
| New segment entries for the cut | 39,694 |
| Flow and meter changes for the cut, cleanup included | 507,418 |

The initial design had three labels and an estimate of 8,700 routes. Folding the endpoint into the route saves a label and
makes one probe prove the whole route, at the price of about four times as many routes and hops. The three-label scheme was
not built.

## When a move is logged

The obvious order is: log the new paths, install their segments, wait, change the ingress entry. It is unsafe across a
failover. The next leader finds the new entry in the log, and cannot tell whether its segments exist, or whether the flow whose
capacity it took has really left.

| Option | Critical path | Failover |
| --- | --- | --- |
| Log, segments, ingress | one commit, two barriers | can move traffic onto a missing leg or a full link |
| Log the leg, segments, log the move, ingress | two commits, two barriers | safe |
| Segments unlogged, log the leg and the move, ingress (chosen) | one commit, two barriers | safe: an unlogged segment has no user, and resynchronization deletes it |

These were compared by reasoning, not built.

A switchover was at first logged like any other change. On real processes its median outage was then over 600 ms, with the
machine saturated, so it now goes to the switch first. The simulator at once showed the next leader putting the failed
version back (1 seed in 2,500). A new leader therefore adopts a standby that it finds active in the table read.

In a profile of the cut on the simulator's single thread (4,061 samples), the domain controllers' steps took 27%, and half
of that was leg search. Scanning all of a domain's flows after each failure took 1.8%, which suggested that no index was
needed. That was wrong: on real processes, compiled by C1 only, failures arrive in many small messages, and the scans took
0.68 of the domain threads' 7.5 CPU-seconds. Paths are now indexed by route; only a local link failure scans.

## Batching

Every step used to submit a batch, and a batch costs about 2 ms of CPU in Raft. Now one append is in flight at a time, 15 ms
apart under load, and cleanup waits for an idle moment. The first 300 ms of the `wolders` cut in the simulator, with the same
parent, free CPU and no delay spikes (one run each; the changes were not measured separately):

| | A batch per step | Paced |
| --- | ---: | ---: |
| Log appends, the parent's included | 3,806 | 1,131 |
| Flushes | 10,096 | 1,544 |
| Batches of changes that switches received | 81,674 | 55,757 |
| Virtual time by which 99% of the updates were adopted | 160 to 180 ms | 200 to 220 ms |

The price is about 40 ms when CPU is free.

## Wrong guesses

The simulator disproved each of these; [simulator.md](simulator.md) has the rates.

- *A switch with no control connection and no interior link is dead.* It may still forward between two domains. Its boundary
  ports are now left to the neighbours, which can see them.
- *A barrier that times out can be treated like one that is answered.* A silent ingress switch goes on sending. Its old paths now
  keep their capacity and block their exit port, and a delete waits for it.
- *Hello can report the last confirmed status.* The parent then concluded that its offer had never arrived, and removed a route
  that the switch adopted a moment later. Such a status is now marked as unconfirmed.
