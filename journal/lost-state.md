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

46 of 300,000 seeds still failed. A private variant of the seeds, in which a third of all faults take disks and a backup may be from any
instant, made them frequent enough to trace. The causes:

| Cause | Change |
| --- | --- |
| A restarted switch has no generation, and got the old disk's rules. The first fix tested for -1, but a follower's slave request sets 0. | It is adopted. A domain now needs its parent after a power loss of both controllers and switches. |
| A hop was acknowledged before its switch had the generation. A flow without entries never raised it. | Acknowledgements wait for it, which costs a round trip to the switches. |
| A domain that had lost its parent's term obeyed a deposed leader. | A Welcome follows a commit. |
| The old log's fences, segments and flows stayed in use after the loss was known. | They are discarded. Relabelling then broke 3 seeds with no lost disk, until new labels started at random. |
| The parent gave its latest revision to paths that it did not know. | They get none, and are routed again. |

## Silent switches

A domain cannot know that its only changed switch is a silent one. So every Hello lists the unread switches, and the parent keeps what is
missing there. Stopping the whole domain until all switches are read was simpler, but one broken control connection would block it indefinitely.
For the same reason, a switch whose rules lead to a silent one [is written after 1 s](bugs/bug-unread-switch-disables-another.md), with those rules unchanged.

## A parent or region

A grace period for unknown routes would leave their capacity out of the ledger, and would still lower the meter of a known route that a flow
had joined since. So the group asks its children for their hops and paths, with exit ports, and rebuilds the records before it opens a session.
The existing inspection supplies latencies and SRLGs. With the survey switched off, all 10 cases of `RestoredParentTest` fail.

The survey first waited 10 s for an absent child and then shut the paths through it, and only a restore started it.

| Question | Options | Choice |
| --- | --- | --- |
| How to notice old disks | Survey at every election; survey after a restart of all replicas; a log position that children keep | The position. The first doubles each Hello. The second needs the agreement to agree on a cold start, and cannot raise a term. |
| An absent child | Wait without end; model partial routes; keep each hop's excess over its known route | The excess. Waiting lets one child stop all, and partial routes would show in the API. |
| A region's requests | The children's word; the parent's | The parent's. With the children's, a liar that named another domain's key had that flow removed. |
| The top group's requests | The children's word, by majority or with a MAC; an operator's restore | The restore. Children change nothing until then. |

The scripted tests passed, and then about 7% of the biased three-tier seeds failed, mostly when a region and one of its domains had both lost
their disks. Eight rounds of fixes followed, two of which made it worse. The recurring error was identity: a flow can be known by its key, a provisional
key or its match, and a deleted flow shares the match with its successor.

The scenario saved new backups after a liar's release, until [regions recovered operators' decisions](bugs/bug-lost-decisions.md).

A later model-made review traced the seeds that still failed. Each cause has a test in `RegionRecoveryTest` that failed before the change.

| Symptom | Cause | Change |
| --- | --- | --- |
| False packet loss | The region repeated its term, and so its counter rounds. It relayed a cached count from before the loss as current. | Rounds start at a random offset. A count from an unknown round is dropped. |
| A healthy path is evicted | An inspection counted the old log's paths as load on a bottleneck. | Unsurveyed flows are not inspected. |
| A boundary link is overloaded | The source of an unadopted flow was not told that its route had failed, and the parent reused the capacity. | The synchronization sends the failure. |
| A hop in use is metered as unused | A deleted flow in the old log accounted for the rate of a route that an unknown flow used. | The removal waits for that flow's adoption. |

The review also found that a plan test's fixture, by dropping pings, hid a fault. A domain answers a ping although a switch is disconnected,
so an activated route was shut when its exit switch could send no probe. A zero count now also requires an available exit port.

## The generation of an activation

Ready waited for the activation's commit, and then for its generation to reach the switches. The generation now goes with the changes, and a leader that
lacks the record adopts the switches. Ready must still wait for the commit: a deposed leader can write a switch between its successor's reading of the
generation and the role request that overwrites it, and only the commit shows that there is no successor.

Seeds with leader faults inside activations also showed that a new leader restored an entry which the activation had removed for its capacity
(2 of 20,000). The activation now logs those flows.
