# Lost state

## Problem

A new leader treated its log as the truth. With empty or old disks it deleted entries in use, selected removed paths again, and was refused
the master role if its term had gone back. 72 of the simulator's seeds 1 to 600 failed. A restored parent shut every path placed since its backup.

## How a domain notices

Only the last option was built; the others were rejected on paper.

| Option | Result |
| --- | --- |
| Compare the switch's `generation_id` with the term | Misses an old disk from the same term, and every restored backup. |
| Believe the switches at every takeover | A missing entry may be a deleted flow, a logged change that never arrived, or a restarted switch. Every failover would take the new path. |
| Ask the parent | Standbys must take over while the parent is absent. |
| A marker entry with the log position | Needs a table entry, and a write that a full table may reject. |
| A logged counter as `generation_id` | One record for each batch, and one 24-byte role request for each switch that it changes. A takeover needs one more round trip. |

The counter must be compared with its value when the switch was last read. A silent switch can return after the old log has counted past it.

The first version sent the generation before it staged the batch's ingress entries, so their switch got it only with the next batch.
Seeds 1 to 600 passed; seed 734 found it.

A hop reaches its switch before the commit, and its acknowledgement does not wait for the generation, which would add a round trip to each
reroute. A loss therefore goes unnoticed if that hop is the only change since the old disk, and the role request is lost too.

A restarted switch has no generation. If it is read before any switch that is ahead, it gets the old disk's rules until the parent corrects
them. One of 8,000 seeds found this, in a domain with one switch. Waiting for the parent would close it, but a domain could then not recover
from a power loss by itself.

## Silent switches

A domain cannot know that its only changed switch is a silent one. So every Hello lists the unread switches, and the parent keeps what is
missing there. Stopping the whole domain until all switches are read was simpler, but one broken control connection would block it indefinitely.

## A restored parent or region

A grace period for unknown routes would leave their capacity out of the ledger, and would still lower the meter of a known route that a flow
had joined since. So the group asks its children for their hops and paths, with exit ports, and rebuilds the records before it opens a session.
The existing inspection supplies latencies and SRLGs. With the survey switched off, all 10 cases of `RestoredParentTest` fail.
