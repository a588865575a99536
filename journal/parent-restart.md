# The restart of the parent

**Problem.** After an outage of the whole parent, the flows of a cut took 26 s from the restart. On 32 cores, the controller was built after 6.1 s. Batches were ordered during the
build and queued, 40 Hellos followed, and the repairs then ran in cold code beside inspections and new plans.

## What was built

- The log's segments load in parallel, beside the start of the process, and are indexed while they load (`StoreIndex`). Flow records are parsed on several threads.
- A replica offers a generation only after it has built the controller, so no batch queues behind the build.
- The controller's clock stops until the first session opens. Otherwise its waits for the children expire before any child can have connected.
- [Inspections yield](silent-children.md) to the repairs. Every child's new session causes one.

## Options not built

One profile of a restart, on an overloaded machine, gave these CPU times: 3.0 s for the main thread (0.9 s for segments), 0.9 s for the index, 3.2 s for the build (1.3 s to parse and sort,
1.4 s to restore), and **13 s for the JIT compiler**.

| Option | Most that it could save | Why not |
| --- | --- | --- |
| Digests in place of full Hellos | 10% of the parent's thread from the build to the last repair | A digest that differs needs the full Hello and a further round, and a cut changes that of every domain whose flows took a standby. |
| No invalidation of the flows that a Hello confirms | 5% of the same | Too small beside the repairs |
| A flat snapshot of the flows | The 1.3 s of parsing, which now runs in parallel | It needs a second format, and a migration. |

## Why it is slower than a cut without a plan

`wolders` in the simulator, with the parent's measured CPU time charged to it, gives these times from the restart of the controller to the last repairs. Each is one run.

| Charge | All Hellos read | Last repairs | Notes |
| --- | ---: | ---: | --- |
| 1 times | 1.5 s | 4.5 s | No wait beyond the work itself |
| 4 times, as for cold code | 10 s | 25 s | Inspections and baselines ended their yielding after 6 s and 5 s, and took about a quarter of the thread. |

So the restart has no structural wait, but three things multiplied the cost of cold code:

- **The children gave their sessions up.** On real processes the 40 Hellos took over 5 s, after which a peer takes a session without progress for one that has lost a message. All 40 sent another Hello, behind the first.
  Two runs on starved hosts showed it: one took 50 s, and the other did not recover in 45 s. A replica now reports a backlog from outside the controller's thread, and two such reports give a session the longest timeout, 40 s.
- **Background work yielded for a fixed time.** It now yields on the children's clock, which slows while the parent is overloaded.
- **Late children made the parent rewrite every flow's health,** as `unknown`, before it read their Hellos: about a third of the batches' time in one profile. That rewrite is now paced, and most of it is overtaken.

With the first and the third change, and the second for baselines alone, one run on a nearly quiet host took 21.5 s from the cut. Its first reservation came 6 s after its first start, which fits the Hellos in cold code. No change has a measurement of its own. In that profile the build took 2.6 s of CPU time, the warm-up 3 s, and the compilers 18 s, at a lower priority than everything else.

## What stands in the way

One run with the first three changes but serial parsing, on 32 cores of which the host took 4 to 10, showed no gain: p99 was 29.5 s from the cut.
From the restart, the generation began after 3.1 s, the controller was built after 6.8 s, and the sessions opened between 7.7 and 11.6 s. The rest is a cut without a plan in cold code,
and the same cut in warm code took 10 to 13 s on that host. The parent's plans do not survive its restart. There is no run on a quiet host.
