# The parent's searches

## Problem

Only the leader searched, over a racy projection of the boundary capacity, and proposed the links that it found. A round of negotiation
therefore took two ordered batches, or three if the search failed, and a failing search ran five times. With a carrier lost, failing searches
and their proofs took most of the parent's CPU time.

## Method

Search times are CPU-seconds of one replica, sampled in the simulator on `wolders`. *Load* is the 120,000 flows, placed one at a time.
*Churn* is the first 2 s of the fiber cut with `carrier-1` quarantined. *Carrier* is the first 8 s without the links of `carrier-5`.
Each figure is one run beside other jobs, so differences below 15% mean nothing.

## Each change

| Change | Gain |
| --- | --- |
| Every replica searches within the step, in tasks that are admitted in order | One batch for a round. With hops of up to 10 ms, the simulated cut's p99 fell from 674 to 601 ms. |
| Exact estimates after 16 nodes of a pair search, not 4 | Load: 6.0 to 4.2 s |
| A backward search alternates with a long forward one | Churn: 17.5 to 8.5 s. The exact estimates then gained 4%, and were deleted. |
| A pair search keeps the shortest second path of each node | Carrier: 41 to 35 s |
| A port that an earlier one dominates is not expanded | Carrier: 35 to 29 s |
| Overlaps of paths are counted as they change | The scan in every step had taken 10% of the parent's other time in the cut. |
| Of equal repairs, the narrowest first | 118,117 to 118,381 flows installed after the cut |
| A planned refusal counts as the first attempt | 6,100 to 3,200 rounds after an activation |
| The attempt after a trial starts with its corrections | With hops of up to 25 ms, the last retry after an activation ends at 3 s, not after 4 s. |

Faster rounds first *lowered* the number of installed flows, by 90 in the cut and by 850 to 1,400 with churn. The likely reason is that flows of a
high priority now take their detours before the narrow flows of a lower one have started.

## What failed

- **Offering a nearly full link to one task in 16.** In the carrier case, 49,000 of 203,000 searches lose the race for a link. This left
  15,000, but refused about 1,900 more flows for a time, and their retries took back much of the gain. It was not kept in a commit.
- **A quarter of the nodes for a proof:** no gain.
- **A niceness of -10 for the controller's thread.** The JVM rejects the option, and offers no less than -4 without an experimental one.

## The cut without plans is hardly faster

Two successive runs on a shared machine had a p99 of 2.3 s with these changes and 2.7 s without, and differed in other commits too. Three earlier runs
with most of them took 4.1 to 5.6 s. In the two that were profiled, other jobs took 7 and 10 of the 32 vCPUs, and the controller's thread ran less
than half of the time, with or without its higher priority. It needs about 2 CPU-seconds, spread over many cache misses: no method has more than 5%. The searches now cost about 8 CPU-seconds on the
four replicas together. Bundles and flat flow tables were not built.

In the initial load, the parents' optimizing compilers took 145 of 380 CPU-seconds.

## Flows that fit, and stayed refused

- The slowest flows of a cut are not slow for lack of a retry. About 150 planned refusals fit after the activation. If the capacity that
  they compete for is still free 2 s after the cut, every competitor counts as unrepaired until a later delete makes room for it.
- After the release of a blackhole, retries ran at 400 a second, in a queue ordered by priority that was refilled every second. A test shows that
  such a queue starves the lowest priorities, and that run ended with 1,816 false refusals. Retries now take turns, and a release bypasses their limit.
