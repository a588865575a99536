# Availability and descriptions

## The problem

A flow's history has 12 entries and no health, and six flaps overwrote it, so nobody could report a circuit's availability.
The report must be true across restarts, bounded in space, and cost the parent's thread nothing.

## Where it is recorded

| Option | Verdict |
| --- | --- |
| In the parent's store | Not built. It would be replicated and backed up, but adds a write for each transition in a storm, and up to 15 KB of heap for each flow on four replicas. |
| Prometheus series for each flow | Not built. 120,000 series, and a resolution of one scrape. |
| **On each gateway's disk, from its feed** | Chosen. Gateways can differ in their unknown time. |

Writing "unknown" for every flow at each gap would be 120,000 writes, and a crash cannot write at all. So the store keeps one list of *observed* intervals, committed in the same
transaction as the transitions. Whatever is not in it is unknown. A reply of the parent extends the interval if it comes in the same session, and within 3 s of the last.
That reply carries the parent's time, so one clock serves both, and all gateways give an outage the same start and end.

A table with one row for each transition and a limit on its size would let one flapping flow, or a lying domain, evict every other flow's history. So each flow has one row of
varints, with its own limit. SQLite supplies the transaction; a format of our own would have needed recovery and compaction.

## Cost

120,000 flows, and storms in which 40,000 go down and return. Four shared cores of a loaded machine, with a stand-in parent; thread CPU time, except for the reports.

| | Measured |
| --- | --- |
| Decoding and applying a storm's 80,000 records, without any listener | 74 and 105 ms |
| The same with those of alarms, availability and lost paths | 133 and 135 ms |
| Storing a storm, on another thread, and put off for up to 20 s while it lasts | 280 to 394 ms, in four storms |
| The file after those storms | 3.7 MB |
| The report of all flows, as 12.7 MB of CSV | 0.9 to 2.2 s, in three requests |
| The report of one flow | 11 and 13 ms; 1.7 s while the initial load was still to be stored |

## What stands in the way

- The parent publishes a damaged flow only if its repair takes over 400 ms, or 2 s in a storm, so shorter outages have no duration. They are counted as path failures.
  Their length is known only to the ingress domain.
- A gateway's restart is unknown time, although the other gateway observed it: 39 s for two restarts in an overloaded lab. If the parent's reply said since when it has run without a
  pause, a gateway could bridge the gap for every flow whose record has not changed.
- A flow that changes every minute loses its history after 33 hours. Daily totals would keep its percentage.

## Descriptions

As a plain field of the request, a description would reach the source domain, which may be a carrier, and travel in every commit of a storm. Changing it would also raise the revision,
and the engine searches again whenever a flow's revision differs from that of its paths. So the parent strips it, and stores it with its own revision beside the request.
The gateway merges the two, and clients see the higher revision.
