# One allocator

**Problem.** In 0.4.0, priority ordered only the start of a search. A hold went to whoever asked first, so an urgent flow's second round lost to
another's first, and each fix had added a local wait: 513 queues, a warm-up barrier, yielding, trials, proofs, retry slots and backoff.
After the fiber cut of `wolders` without plans, 384 flows had lost their capacity to a lower priority, and 150 that fitted were refused.

A model-made prototype of bulk rounds settled 99.3% of that cut's flows in three rounds, with no inversion if evictions were unlimited, and
1,112 after a lost carrier if they ended with round 6. It had no commit, no late answers and no liars' checks.
[`controller.parent.allocation`](../controller/src/main/java/io/bulkhead/controller/parent/allocation/package-info.java) describes what was built.

Figures marked *simulated* are single runs of `wolders` in the simulator, without plans, with message delays up to 25 ms. They count no CPU time. Their
inversions come from a throwaway check of the switches' tables 5 s after the cut. *Real* runs are single runs on 32 cores, on a host whose speed varies by half.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a hold stop being revocable? | At the grant, before the prepare | At the commit: a domain sums the hops of a route, and can no longer tell whose they are. |
| Who revokes? | Only the parent. A child names victims, and keeps their holds. | A child that drops holds races with the prepare. |
| Victims on boundary links | None are chosen. Holds are counted by rank, and the grant tests the real ledger. | Lists of holders for each link |
| The proof of a refusal | The failed search, repeated without the part that has lapsed | A reduced proof, with a search for its dependencies and a replay of its requests |
| An absent child | Its flows count as unresolved, and delay only those on tight links. | The warm-up's barrier |

## Each change

| Change | Effect |
| --- | --- |
| One queue by rank, holds by rank, the wait before the grant, refusals that keep their search | 7 pinned tests pass. Real fiber cut: p99 4.0 s, against 3.5 s. Real carrier cut: 2,046 false refusals at the end, against none. |
| Refused flows do not count as unresolved, and an end leg is compared only with its own domain's demand | Simulated fiber cut: flows in an update after 1 s fell from 11,900 to 8,100. The reports of free bandwidth, which add waits, arrived in between. |
| Retries beyond an element's budget wait in order, and hold nothing until they are agreed | A quarter of the size, without a carrier and a fiber: reserved p99 3.1 s to 2.1 s. Real carrier cut: 25 and 63 false refusals in two runs. |
| One pass over the updates for all timeouts | Not measured alone. The four passes were 5% of the parent's thread. |
| No flow waits for the retry of a final refusal, and retries start no storm in a domain | `RetryBacklogTest` passes. |
| A full region's other entries are tried | `FullRegionTest` passes. |
| A silent endpoint's domain is reported after 1.5 s | `RerouteBoundTest.flowToPausedDomainIsReroutedOrRefused` passes. |
| A shared budget for retries that shrinks with the lag | Simulated carrier cut: 119,000 rounds in the first 5 s instead of 237,000, with other changes in between. Before it, the real carrier cut had a p99 of 19.5 and 21 s, against 4.8 s, and the real fiber cut 3.3 to 5.9 s. |

## At full size

Real single runs of fc26c84b. **The allocator has missed its goals, and large cuts without a plan are slower than in 0.4.0.**

| Scenario | Result | 0.4.0 |
| --- | --- | --- |
| `fiber-cut` without plans, busy host | Passes. p99 5.6 s; 3.3 s for an earlier commit on a quiet host. 991, 789 and 0 flows that fitted were refused or pending after 2, 5 and 10 s. | p99 3.5 s; 150 after 2 s |
| `carrier-cut`, quiet host | Fails with 1 false refusal. p99 13.7 s. Of 2,000 sampled flows, 286, 1,976 and 1,241 fitted after 2, 5 and 10 s. | Passes; p99 4.8 s |
| `blackhole`, very busy host | Fails with 10,255 false refusals, 2,442 pending flows, and 75,605 flows missing from the final listing. Not traced. | Fails 3 of 4 runs |

The checker found no inversion after the fiber cut, against 384 in 0.4.0. That shows little: it looks 2 s after the cut, when about half of the flows or more had no new path yet.
The simulator's last count, before the children's rows depended on the rank, was 254.

### Later runs

Single runs, unless stated, after [the shortages](shortages.md), [the order of rank](order-of-rank.md), [the faults in regions](faults-in-regions.md) and [the flat work](flat-work.md).
Times are p50 and p99 in seconds. *Late* flows fitted and were refused or pending after 2, 5 and 10 s, of at most 2,000 sampled. *Wait* is the time for which the 32 vCPUs waited for their host.
*Shared* runs had precedence on a machine with other jobs, so their times are only indications.

| Scenario | Commit | Wait, s | Checker | Time | Late | Inversions |
| --- | --- | ---: | --- | --- | --- | ---: |
| `fiber-cut` | 0066fef6 | 101 | passes | 0.43; 1.06 | 454, 0, 0 | 322 |
| | c74299c2 | 146 | **fails:** 197 bystanders moved, 1 false refusal | 1.05; 13.4 | 769, 1,447, 751 | 30 |
| | 7915ea3b | shared | passes | 0.31; 1.16 | 461, 0, 3 | 174 |
| | 7915ea3b, three runs | 6 to 13 | passes | 0.38 to 0.46; 0.42 to 0.50 | 369 to 528 after 2 s | 272 to 327 |
| | 0.4.0, alternating with them | 4, 5 and 192 | passes | 0.26 to 0.39; 0.30, 0.34 and 1.10 | 57 to 473 after 2 s | 234 to 431 |
| `fiber-cut` without plans | b74973fa | 12 | passes | 3.2; 3.8 | 996, 6, 0 | too early |
| `carrier-cut` | 56b4199a, c74299c2 | 2,066, 509 | **did not end** within 250 and 280 s | | | |
| | bbf13fa1 | shared | passes | 4.7; 12.0 | 395, 1,986, 1,454 | too early |
| `busy-links-cut` | 0066fef6 | 135 | passes | 5.4; 11.7 | 1,914, 1,973, 1,829 | too early |
| `blackhole` | 0066fef6 | 366 | **fails:** 318 false refusals | 5.4; 14.2 | 1, 1,022, 1,990 | |
| `covert-blackhole` | 0066fef6 | 2 | **fails:** 33 false refusals | 3.7; 8.7 | 97, 1,953, 1,825 | |
| `fiber-cut-churn` | 0066fef6 with early flat work | 9 | passes | 0.43; 7.2 | 838, 1,616, 877 | 1 |

In the failed and unfinished runs on a busy host, honest domains became a last resort 23 to 26 times. That is untraced. Those builds gave some of the parent's threads a niceness of -15, which bbf13fa1 removed.

**The wrong guess was that simulated gains carry over.** The simulator counts no CPU time, while a real step of the parent takes 200 to 700 ms in a storm, and a flow needs six.
Each rule that adds a round or a search costs more there than it saves, and nearly every wait for a grant then lasts its whole deadline. Short steps should come before any further rule.

## Wrong guesses

- **The sum of all more urgent demand is a usable margin.** The narrowest link of a leg is usually an access link, with a median of 2 Mbit/s free. A third of
  the cut's flows waited for the whole deadline.
- **A margin should include the urgent requests since a hold was answered.** That is what the model needs for a strict order. Simulated, 19,500 flows were still in an
  update after 1 s instead of 10,100, with no fewer inversions (332 against 302). Not kept.
- **Rank makes trials unnecessary.** With 8,000 refusals, the retries' holds for candidates that failed elsewhere took the last capacity in turn. Each release woke
  more: 6,000 failed negotiations and 12,000 revocations a second, for 140 successes. The negotiation without holds is what remains of a trial.
- **An exhausted budget may hide an element's changes.** The most urgent flows used it up again and again, and the others never had a turn.
- **A rate limit bounds the retries.** It ran on the agreed clock, so a parent that had fallen behind executed every retry of the time that it had to catch up on.
  The old limit of 512 at a time had been a closed loop.
- **Victims alone give the order inside a domain.** A correction's rows were computed on the free capacity, so they ruled out other ports at which
  a less urgent hold could have been displaced. That caused most of 254 simulated inversions. Rows and conditions now count those holds as free.

## A flow that stayed pending for ever

In seed 94001109 of 0.4.0, a liar flapped its ports every 700 ms, so a member of a diversity group that ended in it gained and lost its path. Each change cancelled another
member's negotiation, 48 times, before the deadline of a stalling domain had ended. A cancellation counted as no failure, and the limit on the pending time needed six.
Now a cancelled update charges the domain that it waits for, and that limit depends only on time. The seed draws another run today.

## Open

1. **Large shortages:** see [their own entry](shortages.md).
2. **The tail of a cut:** see [the order of rank](order-of-rank.md#open).
3. **Ranks of standbys, and who revokes:** [the order of rank](order-of-rank.md) replaces the first two decisions above.
4. **A round's timeout still cancels its update:** see [the faults in regions](faults-in-regions.md).
5. **Plans** are [cached holds](plans-as-holds.md), but keep their own bulk commit.
6. **The work around the allocator** is still one object at a time: about 34 µs of the parent's thread for each flow, simulated.
7. **Size.** `controller`, `routing` and `allocation` have 63,544 lines, against 54,420 in 0.4.0.
