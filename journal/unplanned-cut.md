# The cut without a plan: the parent's queue of batches

**Problem.** Without a plan, the fiber cut of `wolders` took 3.7 to 5.7 s at p99, against a goal of 1 s. [Two](flat-work.md) [earlier](parent-pipeline.md) attempts had shortened
the parent's passes, and had gained nothing. This one traced what a round waits for. **The goal is still missed.**

## Method

| Figures marked | Come from |
| --- | --- |
| *quiet* | Single runs of real processes on an idle machine with 32 vCPUs. Equal code has taken 3.7 and 4.9 s there. |
| *traced* | One run on such a machine while other work took about 9 cores, with p99 6.3 s. A throwaway patch logged every batch, append and step of the allocator, and async-profiler sampled the parents and 14 domains. It had the first three changes below, and large young generations. |
| *simulated* | The simulator's profile of the parent, on a busy machine. Only shares are usable. |

Two further traced runs were three times slower than a quiet one, in every process, and show nothing about this cut.

## What a round waits for

*Traced.* A domain had applied and confirmed a step's commands after 50 to 250 ms. **The parent then executed its answer 300 to 800 ms late.**

1. **Two steps were always queued.** The leader orders a step once its last one has finished. But each replica also forces a step when the leader has omitted them for too long, and the
   leader did not count those. So a forced step and an ordered one followed each other, and every input waited behind both.
2. **At the start of a storm, steps were forced every 60 ms,** since the children's lag was still that of normal hours. They took 130 to 220 ms.
3. **The thread searched, or waited for searches, in most steps.** The allocator searches within the step once 128 demands have lost their capacity. The first step lost 265 of 4,200,
   which is no shortage, and 16 of the 18 steps until 5.4 s ran that way. With 12 blocks in flight, one preempted helper stops them all, so searches took 15% of the thread.
4. **An answered demand waited for two steps** otherwise: one to start its search, and one to admit it.

The thread's first 4.5 s were 2.5 s of CPU time, 1.2 s of waiting for a core and 0.8 s of sleep. For 39,000 flows:

| Work | µs for each flow | Work | µs |
| --- | ---: | --- | ---: |
| Searches that no helper had started | 9.6 | Reconciliation and commits | 4.0 |
| Grants, with the new paths and routes | 7.2 | Timeouts, and flows shown as `pending` | 3.9 |
| Admissions and requests | 5.5 | Acknowledged hops, probes and offers | 3.8 |
| Failed routes | 4.9 | Records and histories | 3.2 |
| Starts, and copies of the ledger | 5.2 | Replies and cuts | 3.1 |
| Counters and checks of routes | 2.7 | Statuses; hops; decoding; the rest | 1.6; 1.5; 1.2; 7 |

No single load has more than 1% of the samples. Half of the flows had not been committed by then, so the statuses are too low.

## Each change

No change was timed alone. The third column is the cost that it addresses, and so a bound on its gain.

| Commit | Change | Cost before |
| --- | --- | --- |
| 0b27dd7d | Helpers pack the requests before the step's searches take them | 118 ms of the thread in an earlier profile; 17 afterwards, *traced* |
| 6056f871 | Helpers build the records of a large append | *Simulated:* 2% of the thread |
| 9be1b46f | The baselines yield from the failure on, and for 5 s | *Simulated:* 8% of the thread in the first 3.5 s; under 1% afterwards, *traced* |
| af710d79 | The leader omits its step while a batch has waited for 50 ms. A replica forces none for 10 µs for each update. | Items 1 and 2 |
| d8cac4d6 | Answered searches start while the thread reads further inputs. A shortage also needs one stale candidate in eight. | Items 3 and 4: 15% of the thread, and a step in each round |
| 195b9671 | A domain scans a link's holds only if their free bandwidth can have fallen | *Traced:* 4% of the domains' controller threads |
| 25a67601 | After an activation, the timeouts examine only the updates that can be late. They had made seven passes over all. | *Simulated* partial cut: 7% of the thread |

A lying leader gains from af710d79: in a storm of 40,000 flows it can delay each step by 400 ms from the start, and not only once the children's lag has grown. The limit of 2 s is unchanged.

## Results

**No gain at p99 is shown.** Each run in the table passed the independent checker. *Wait* is the time for which the vCPUs waited for their host.

| Build | Wait, s | p99, ms | Core-seconds |
| --- | --- | --- | --- |
| Before, c7e5d58a | 630; 160 | 3,672; 4,937 | 71; 97 |
| The first three changes and large young generations, 6f0d14a2 | 69; 34 | 3,750; 3,693 | 76; 73 |
| Also af710d79 and d8cac4d6 | 1,108 | 9,300, which says nothing about them | |
| All changes, with the earlier young generations, a6f564b8 | 4; 288; 1 | 3,588; 5,468; 3,514 | 76; 92; 72 |
| Release 0.4.0, alternating with those | 8; 9; 35 | 2,997; 3,223; 4,709 | |

The planned cut took 426 ms in the first build and 391 in the second. `fiber-cut-partial` took 4,198 ms in the first, and was not timed again.
With d8cac4d6, on the starved host, `carrier-cut` and two scenarios of `regions-large` ended with false refusals. The retries and the regions had changed too, and the cause was not isolated.

## The design that lost: no collection in the storm

A storm allocates 1.6 GB in each parent replica, and a young collection in it has paused them for 250 to 900 ms. c603cec2 gave a large network's parent a young generation of 3,600 MiB, and its domains 128 MiB.
796923f9 collected early, so that 2 GiB were always free. Both were removed in ef18a839.

| *Quiet* | p99, ms | Controllers' memory, GiB |
| --- | --- | --- |
| Without them | 3,672; 4,937 | 33 |
| With them, and no collection in the storm | 3,693; 3,750 | 49; 54 |

The range without them contains both runs with them. They may remove the slow runs, which two runs cannot show, and the memory has a goal too.

## Considered, and not built

| Idea | Why not |
| --- | --- |
| Sending probes and commits in the middle of a step | It doubles the domains' batches, and the steps of the tail are short. |
| Flat copies of the waiting grants | Their retests took 8% of the *simulated* thread, but 3% of the *traced* one, whose steps are fewer. |
| No new plan until a storm's last repairs are committed | The *simulated* partial cut began its next plan only afterwards. |
| Submitting a domain's hops before it answers the requests of the same message | A carrier takes 100 to 170 ms for those. But the acknowledgement must follow the holds that they displace, and would need a further batch. |

## What stands in the way

1. **The thread's time.** Without the searches it still needs about 55 µs for each flow on a loaded machine, or over 2 s, and 1 s allows about 15. It is spread over 14 passes of cache misses.
   Only flows in columns, or in shards on several threads, would give that factor.
2. **The chain of rounds.** A disconnected diverse flow has two updates in turn, with four round trips each. A refusal needs several rounds, after the more urgent flows have settled. They are 11% and 4% of the cut's flows, so they decide the p99:
   *traced*, 90% of the flows had their legs after 3.0 s, and 90% of the refusals were found after 5.2 s.
3. **The order of rank.** *Simulated*, half of the flows had all their legs within 0.5 s, and then waited for their grants until 0.7 to 1.4 s, through about 25 steps of revocations.
4. **The machine.** The storm takes over 70 core-seconds, and normal hours take 12 cores. *Quiet*, the parent's thread waits for a core for 15% of it, and the domains' threads twice as long as they run.
5. **A storm of over 2 s feeds itself.** Every unrepaired flow is then published as `pending`. *Traced*, that was an append of 38,639 writes, which took 0.5 s to commit.
