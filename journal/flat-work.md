# The work around the allocator

**Problem.** Without plans, the fiber cut of `wolders` took 3.3 to 5.6 s at p99, against 1.47 s in 021ed14. The goal was 1.4 s, with about 5 µs of the parent's thread for each flow
beside the search. **Both were missed.** A model-made study had put that thread at 66 µs a flow, and had gained 1 s by letting telemetry yield.

## Method

| Figures marked | Come from |
| --- | --- |
| *quiet* | Single runs of real processes on an idle machine with 32 vCPUs |
| *shared* | Single runs on such a machine beside other work, with async-profiler. Shares and counts are usable; the times varied from 4.2 to 6.3 s without any relation to the code. |
| *simulated* | A profile of the simulator on `wolders`. Equal code varies by 15%. |

Throwaway patches logged each step's wall time, CPU time and wait for a core, and each domain's batches and collections. Another let the simulator's clock advance by each
controller's CPU time. It predicted 1.6 s without the wait for grants, and so was far too optimistic: it has no contention for cores, no agreement and no collections.

## Where the time goes

The parent's thread, *shared*, in ms for 39,000 flows, before these changes:

| Work | ms | Work | ms |
| --- | ---: | --- | ---: |
| Timeouts | 280 | Replies | 130 |
| Requests | 270 | Statuses | 130 |
| Searches that no helper had started | 260 | Starts | 130 |
| Checks of routes and their counters | 210 | Acknowledged hops | 100 |
| Grants and new paths | 190 | Reconciliation | 100 |
| Records and histories | 180 | Failures; commits; the rest | 90; 70; 500 |

- The profile is flat, and its top entries are first reads of a flow, a task or a demand. A flow is visited in 14 passes, and is in no cache at any of them.
- The thread runs for only 60% of a storm. It waits for a core for 22%, and for helpers and collections for most of the rest.
- A step takes 100 to 280 ms, and a flow needs six or more.
- A domain's storm costs only 0.2 s of CPU time. But the switches' 16 threads get 40% of a core each, so a barrier takes 50 ms on average and up to 600 ms, and a commit needs two in turn.
- A parent allocates about 2 GB in a storm, which its young generation does not always hold.

## Each change

| Change | Effect by itself |
| --- | --- |
| Helpers build the batches of requests | *Simulated:* 91 ms of the thread fell to 27. *Shared:* 160 to about 70, since the thread runs the tasks that no helper has started. |
| The timeouts visit only old updates, and those with a history | *Simulated:* 134 ms to 64. In a storm of 6 s all are old, and they took 350 ms again. |
| They skip updates that await no child | Not measured |
| Flows are prefetched in partitions of 32 | *Simulated:* reconciliation 84 ms to 56 and 71 in two runs. No gain shown for hops and commits. Failed routes were not measured. |
| Sweeps and audits yield for one deadline | *Shared*, with an earlier limit of 1.5 s: checks and counters took 70 ms of the first 2.5 s. They had taken 185 ms of 4 s. |
| A niceness of -15 for the controller's thread | *Shared:* its wait for a core fell from 22% to 6%. It then ran more of the helpers' searches (330 to 470 ms), so they got that niceness too. Removed: it showed no gain at p99, and 36 such threads of four replicas can starve the switches and domains of the same machine. That they did is suspected, not shown. |
| 8,192 starts in a step, instead of 4,096 | *Shared:* `started` p99 1.7 s to 0.7 s, and no gain at the end. The simulator with CPU time showed none for 16,384 either. Reverted, since longer steps make every round longer. |
| No forced collection within 4 s of a failure | The idle collector had resumed after 0.75 or 1 s. *Shared:* 26 domain replicas paused for up to 129 ms between 1.2 and 1.6 s after the cut. |
| Domains submit a storm's first batch at once, and the others 50 ms apart | Not measured. Each large batch of commands had waited 50 ms for more, although the parent's steps are further apart. |
| Repair records wait for a pause of 500 ms in the commits, not 150 | Not measured |

## Results

*Quiet* single runs, in ms. All passed the independent checker. The allocator's grants and refusals changed in between, so no row isolates this work.

| Build | p50; p99 | p99 of started; reserved; verified |
| --- | --- | --- |
| 021ed14, from the study | 1,170 to 1,300; 1,470 | 530; 1,104; 1,350 |
| The requests, the timeouts, prefetching and yielding | 2,304; 3,897 | 1,241; 2,488; 3,288 |
| Also the niceness, the collections, the pacing and 8,192 starts, on a slightly busy host | 3,300; 4,591 | 1,106; 3,032; 4,486 |

**So no gain at p99 is shown.** In the last run the parent made no collection, and its thread waited 4% of the time for a core. But it executed each batch up to 420 ms late, because a step is forced every 60 ms
while one takes longer. So each round took 0.5 s, the urgent flows stayed unresolved, and most grants waited for their whole deadline: 16,500 commits reached the domains between 2.8 and 3.2 s.
The switches of some domains then took up to 0.8 s for one barrier.

## The parent's backlog

**A sudden backlog counted against the children.** Their clock slowed with the median lag, which is known only as far as it has grown. So a backlog of 6 s counted as about 0.86 s, more than the
timeout of a probe. In the simulator, 15 such backlogs made honest domains a last resort 12 times, and those of 10 s had flows refused for lack of a path. The existing test raised its backlog gradually.
Now the clock runs at its least rate while most children acknowledge nothing (`OverloadTest.suddenBacklogOfTheParentRefusesNoFlowAndPenalizesNoChild`).

Stopping it altogether was rejected: two liars of three children could then stop it for good. So a backlog of more than about 10 s can still fail probes; the test goes up to 9 s.

**Listings failed** because each read waits until the gateway's copy is current, and the feed sent 2,000 records in a step. With steps of 0.5 s, 40,000 changes took the 10 s of the gateway's timeout.
A step now fills the connection's window. This cause is from reading the code, and no full-size run has confirmed the fix. A read still needs one answer of the parent, for the revoked tokens.

## Warm-up

93% of the thread's samples were in optimized code, and the compiler took 0.6 s in a storm. But the warm-up's domains never filled a link, and so sent no cuts and no conditions. They do now, and
a region's process runs a real region. That replaced `RoutingWarmUp` and `WarmUpRegion`, which drove the search by themselves.

**Failed:** the first version ran for over a minute, through the whole scenario, because a fifth of its flows were refused and retried. It now reserves half of each rate, and has a time limit.

## Wrong guesses

- **That a delay in proportion to the flows in the engine bounds what a liar gains.** A liar with 2,100 flows in a permanent storm delayed a bystander's detection beyond 2 s (`DetectionTest`). Only the start of a storm yields now.
- **That the JVM can set any niceness.** `JavaPriority10_To_OSPriority` takes no value below -1.
- **That fewer or spinning helpers would do better.** The four replicas ran one variant each. The thread's time in joins was 454 ms with eight helpers, 578 with three, 363 with three that spin,
  and 786 with eight at niceness 0. Spinning was not kept, since it takes a core from a saturated machine.
- **That G1's write barrier is costly.** Statuses and acknowledgements took as long under the parallel collector, in the simulator.

## Not built

[The storm as a pipeline](parent-pipeline.md) has since tried the last three.

1. **Columns.** A flow is still dozens of objects, and a negotiation allocates 16 KB. Prefetching gains at most a third of a pass, so 5 µs need flat state, or flows in shards that helpers own.
2. **Searches outside the step,** as in 021ed14. The thread now spends a sixth to a quarter of its time in joins.
3. **Short steps, and outputs in the middle of one.** A commit waits for the searches of two steps before it leaves the parent.
4. **Templates as bytes.** Each request's shape is encoded twice, and a map field in `LegRequest` costs every request several objects. Together they are about 0.25 s of each parent's CPU time.
