# The storm as a pipeline

**Problem.** Without a plan, the fiber cut of `wolders` took 4.6 s at p99, and everything waited for the parent's controller thread ([where the time goes](where-the-time-goes.md)).
The goals were 1 s, an initial load of 10 s, and 10,000 changes a second within 1 s. This continues [the work around the allocator](flat-work.md).

**All three were missed, and no gain at p99 is shown.** The thread does about 30% less in a storm, but no quiet machine has confirmed that this shortens one.

| Single runs | At the start | With most of these changes |
| --- | --- | --- |
| Reroute p99 | 4.6 s, *quiet* | 6.2 s, on a host that withheld 141 vCPU-seconds; 4.6 s on a cluster with 120 vCPUs |
| The same, *shared* | 10.7 s | 4.1 s |
| Initial load | 22 s, *quiet* | 25 to 29 s |
| 10,000 changes a second, a tenth to hot flows | not measured | p50 1.9 s, p99 15 s, on a starved host while plans were built |
| Request to installed at 100 changes a second | not measured | p99 826 ms, in the same run |

Partial, double and rolling cuts were not measured.

## Method

| Figures marked | Come from |
| --- | --- |
| *quiet* | Single runs of real processes on an idle machine with 32 vCPUs |
| *shared* | Single runs on such a machine while other work took 8 to 10 cores, with async-profiler. They are the controller thread's CPU time in ms, for 39,000 flows. Times of the reroute mean little there. |
| *starved* | One such run of 6809ba11, with 2,048 starts in a step, on a host that withheld so much CPU time that its start took 130 s |
| *simulated* | `wolders` in the simulator, whose clock a throwaway patch advanced by the parent's CPU time. The domains and switches share its cache, so a flow costs twice as much as in a process. |

Other parts of the system changed between the runs, so only rows for single passes isolate a change. No pair of builds was run alternately.

## What the thread did

*Shared*, at the start: 3,776 ms in the 11 s after the cut.

| Work | ms |
| --- | ---: |
| Proportional to the flows: failures, starts, requests, replies, grants, hops, probes, commits, records and statuses | 1,700 |
| Searches that no helper had started | 416 |
| Caused by being slow: timeouts of old updates, checks of late routes and their counters, flows shown as `pending` | 1,400 |

So a slow storm feeds itself. Each second that it lasts adds scans, and after 2 s also a record and an event for every flow.

## Each change

| Change | Effect by itself |
| --- | --- |
| A timeout visits an update only when one could be near | *Shared:* 290 ms to 94. The second storm was also shorter. |
| Statuses are prefetched, a finished repair is reconciled at once, and a flow's held and live paths share one list | *Shared:* statuses 130 ms to 88, and reconciliation 96 to 86 |
| Acknowledged hops prefetch their routes, and share one reading of the clock | *Shared:* 108 ms to 68 |
| Failed routes prefetch all their flows, and list suspects only when one is charged | *Shared:* 126 ms to 118, which is no gain |
| Searches run across the end of a step (see [the allocator](allocator.md)) | *Shared:* those that the thread ran itself fell from 416 ms to about 50. It then built the batches of requests and decoded the reports itself, for 220 ms, since those tasks waited behind the searches. |
| Helpers take the newest task first, against that (0eb47026) | Removed. *Starved:* the batches fell from 118 ms to 48, and the decoding did not. But the allocator now searches within the step while capacity is short, and the thread ran 384 ms of those searches. |
| Matches are indexed by their endpoints first, in place of one tree of bits | *Shared*, in the load: 6.6 µs for each put to about 2 |
| The feed is compacted on a worker | It took 78 ms of the thread in 11 s of the load. Now only the copy of the list does. |
| A history is appended to as bytes, and is not parsed for its write | *Simulated:* the parsing allocated 1.1 to 2.7 KB for each flow |
| Overbooked routes are tracked incrementally | Not measured. The scan had run in every step. |
| The allocator prefetches its demands, and the blocks of a step share one copy of the ledger | No gain shown. *Simulated*, the copies had taken 2% of the thread. |
| A busy step logs before it searches, and replies leave before their batch's step | Not measured |
| A request's template is sent as the bytes that its search has encoded | *Starved:* the output threads took 42 ms for the requests, against 120 (*shared*) |
| A commit is logged while its probes travel (`LoggedOfferTest`) | Not measured. The wait that it overlaps took 190 to 420 ms at p50 in three storms. |
| At most 8,000 requests are being installed (`RequestWindowTest`) | Not measured. On 11 machines, all 120,000 flows had been acknowledged when 78,000 were installed, and slow domains were overrun. |
| All until the searches across steps, together | *Shared:* 3,776 ms to 2,612 |

## What failed, and wrong guesses

- **That short steps alone would help.** With 1,024 starts in a step instead of 4,096, p99 rose from 4.6 to 5.3 s (*quiet*), and the domains' CPU time from 31 to 51 core-seconds. A step's commands cost the
  40 domains about 0.3 core-seconds whatever their number, in commits, barriers and reports. The thread ran for only half of the time, since it still joined its searches, and a smaller young generation had added collections.
  With 2,048 starts and searches across steps, the domains still took 52 core-seconds. So steps have 4,096 starts again. dab98fbf has the short ones.
- **That there is work to share by route.** 43,000 flows would share 8,000 routes if a route had no endpoint and no queue class. It has both, so 68% of the routes carry one path.
- **That the initial load is limited by the thread.** It ran for 38% of the load. The lab sends one batch of 2,000 at a time, and an acknowledgement took 220 to 400 ms. The first ten took up to 1.9 s each,
  while the four parents' compilers used 7 cores.
- **A shortcut for a request's flows** returned an immutable list to a caller that changed it, and broke reoptimization for a while. The tests that were run did not cover that caller.

## Considered, and not built

| Idea | Why not |
| --- | --- |
| Two steps in the order at a time, so that the thread never waits for the next | It executes the queued inputs during that wait. Every answer would arrive one step later, four times for each flow. |
| Assuming a storm's commits, as for small appends | Requests, hops and probes would all wait for the disks, to save the commit's wait. Logging the commit early saves that alone. |
| Beginning the commit itself before the probe arrives | Ten places tell a prepared path from an offered one, among them the charges against liars. Only the record is early. |
| Deferring the statuses of finished repairs | An estimated 70 ms. A status can also free capacity or ask for a standby, and telling which takes most of its cost. |
| Reconciling a flow in the pass over its failed route | An estimated 25 ms, and the directions of a bidirectional flow would be aligned before both failures are known. |

## What stands in the way

1. **The thread's total time.** *Shared*, it needs about 2.1 s until the last commit, and runs for 58% of the storm. It waits for a core for 22%, and for collections and batches for 20%. Their quotient is the p99.
   The order of the work changes nothing while the thread is the limit, and 1 s needs about 0.7 s of it.
2. **That time is flat.** The largest pass, the grants with their new paths, is a ninth of it. A flow's objects leave the core's cache at each of its four round trips, and a dependent load costs over 200 ns on these machines.
   Prefetching took a third off the passes where it helped. A further factor of three needs flows, paths and demands in columns, or shards of flows on several threads. Neither was built.
3. **A storm allocates about 35 KB for each flow** (*simulated*; over half in the searches), or 1.4 GB. So a young collection falls into it, and copies every negotiation in progress.
4. **A batch costs a domain about 7 ms,** which puts a floor under the length of a step for as long as all processes share one machine.
5. **A budget for searches does not bound a step.** *Starved*, a trace of every batch showed steps of 200 to 760 ms, most of them forced, and batches that waited 300 to 700 ms for the thread. A young collection paused it for 260 to 290 ms.
   Of its 4,176 ms in 11 s, 574 went to the children's findings, 640 to checks of routes and 206 to the review of detours. Appends had up to 47,500 writes, and took up to 750 ms to commit.
   Every kind of work needs a share of one budget, and a step should not be forced while the thread is busy.
