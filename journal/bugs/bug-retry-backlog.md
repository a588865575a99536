# Flows that fit stay refused after a large blackhole

`RetryBacklogTest` passes since [the allocator](../allocator.md), but late refusals at full size are still a [known issue](../../docs/known-issues.md).

**Open.** Found by the independent checker, in `wolders` `blackhole` and `covert-blackhole`.

**Symptom.** At the end of the lab's final listing, about 21 s after the compromise, up to 22 of about 6,700 refused flows fit in capacity that has been free for over 2 s. They are installed some seconds later.

**Cause.** The parent has not finished its first pass of proofs by then. No wake-up is lost, and no budget of failed retries was exhausted. On one 32-core machine:

| Seconds after the detection | Work |
| --- | --- |
| 0 to 6 | 25,000 flows move, and 7,500 are refused. |
| 3 to 10 | Their first retries hold capacity, and nine in ten fail. |
| 10 to 18 | Trials build proofs, at 3 to 4 ms on each of four replicas. That takes 20 cores or more. |

A round takes 0.3 to 0.5 s meanwhile, and a flow that fits needs a trial and a real attempt of about four rounds each. Many flows whose trials succeed then
want the same small remainder, and all can fail on each other's holds. In the simulator, where CPU time is free, the same work is over within 2 s.
Of the refused flows, 75% end in one domain, but they make only 15% of the late successes.

**Attempts.** Each number is the false refusals of one run. The host's contention varied. None was kept, since none is reliably better than no change.

| Change | False refusals |
| --- | --- |
| None | 22, 2, 9 |
| Plans yield to updates | 21, 11, 3 |
| No proofs in a backlog | 0, 1, 22; with 1,536 retries at a time, 2 |
| 1,536 retries at a time, and 250 proofs a second | 37, 0 |
| A first retry is a trial | 56, 32, 18, 6 |
| A: a refused flow holds capacity for two rounds at most, 1,536 retries, 250 proofs a second | 0, 11, 7, 5 |
| B: A, end domains take turns, and plans wait for the backlog | 15, 319, 2, 122, 23, 0 |
| C: B with a proof for every retry | 1, 17, 52 |
| C with the compilers at the normal priority | 22, 16, 3 |
| C, and a first retry in a backlog is a trial | 9, 69, 79, 45, 56, 2 |
| No proofs in a backlog, plans wait for it, and no retry starts in a storm | 0, 139; with the compilers at the normal priority, 4 |

B is the commit "Try fair turns, shorter holds and fewer proofs in a backlog of retries". With 250 proofs a second, the simulator still retried 7,000 flows a second
after 10 s; with all proofs, 500. More retries at a time only lengthen the rounds once the cores are busy.

**A trace of every search,** in twelve further runs, corrects the table above:

- The checker examines 18 to 20 s after the detection. The first pass of proofs ends at about that time, so the result depends on the host's speed.
- The storm has a median lag of 0.7 to 1.2 s, and its last repairs end after 8 to 10 s. A proof takes 1.3 ms on average, and 500 to 1,700 are built a second.
- Domains and switches take 12 to 14 of the 32 vCPUs throughout, and the parents 10 to 13. The controller's thread waits for searches, or runs them, over half of the time.
- A late flow either waits up to 9 s for its next turn, or needs ten rounds of 0.1 to 0.2 s. Most of the traced ones end in the busiest domain, so turns by domain cannot help.
- The lab's judge counts 8,000 to 9,000 flows as falsely refused at some time during the run.

| Change | False refusals (vCPU-seconds that the host's other tenants took) |
| --- | --- |
| None | 7 (42), 1 (2) |
| D: no planning beside more than 256 updates, and timeout checks slow down with the lag | 0 (1), 32 (15) |
| D, and no proofs above 100 ms of lag | 1 (2), 0 (3) |
| E: D, first retries precede repeated ones, and these wait for the storm | 9 (37) |
| F: E, and a first retry in a backlog is a trial without a proof | 0 (11) |
| E or F with 1,024 retries at a time and smaller search tasks | 5 (12), 44 (52), 234 (182), and one unfinished run (540) |
| F without the trace or the slower checks, and with bounds on each wait against a liar | 46 (31), 2 (23), 5 (95), 15 (28) |

None was kept. Another order of the same work does not help, so a fix must remove work.

**With [fewer forced steps](bug-overloaded-parent-stalls.md),** the storm ends after 6 to 8 s, and the proofs after 16 to 20 s. That change is kept.

| Further change | False refusals (vCPU-seconds that the host's other tenants took) |
| --- | --- |
| None | 0 (23), 0 (29) |
| No planning beside more than 256 updates | 0 (15), 46 (485) |
| The same, and no retry starts in a storm | 0 (15), 110 (164); with 1,024 retries at a time, 35 (297) |

The last run also had 2,141 `unexplained_loss`. The three that were printed are packets sent 0.3 s before the compromise, and dropped inside the compromised carrier.
So the lab's switches had probably fallen that far behind.

Neither further change ended the proofs sooner. The lab's judge still counts 4,700 to 7,400 flows as falsely refused at some time.

At e6d99ec1, `covert-blackhole` passed 3 of 3 runs, and `blackhole` [none of 3](../full-size-scenarios.md).

**Not tried.** Only the leader searches, as in 0.2.0, whose storm is half as long. One proof serves all flows behind the same cut. Successful trials that
share a full link start their real attempts one at a time.

**Test.** `RetryBacklogTest`, expected to fail.
