# The wait for grants, and the window, in a storm

**Problem.** Without a plan, the fiber cut of `wolders` took 4.7 s at p99. A model-made review had traced a second of that to [the wait for grants](order-of-rank.md), and proposed to drop it
above 2,000 contending flows. A liar with that many flows could then have switched the order off.

## Method

| Figures marked | Come from |
| --- | --- |
| *one machine* | Single runs of real processes on 32 vCPUs. *Wait* is the time for which those waited for their host; above about 100 s, a time says little. |
| *16 machines* | Single runs on virtual machines of 8 vCPUs: one for the gateways, four for the parent, seven for the domains and four for the switches |
| *simulated* | The simulator, with each controller's CPU time charged to its clock, rounds of 100 to 200 ms, and an audit of the switches' tables for inversions after 5 s |

Throwaway patches logged every batch of the parent, and each command's way through its domain. A recording of one replica's ordered inputs replays offline with the same outputs, which checked every pure optimization.

## What the trace showed

- **The wait counted from each flow's agreement.** A flow that was agreed after 2 s could wait until 3 s. It bought little on real processes: that run still ended with 439 standbys that had lost to a lower priority, against 474 with no wait at all.
- **The window of negotiations began at 2,048, and doubled in each round.** With rounds of 300 ms, 17,000 standbys stayed queued from 0.6 to 1.4 s, while the thread was partly idle.
- A domain answers in 100 to 200 ms. The answer then waited 100 to 460 ms for the parent's thread.

## The rules

1. **A repair waits for at most one deadline from its failure, and no longer than leaves time for its remaining rounds** before two deadlines. Those take four times the median child's lag, and twice that for a first path,
   which a standby may follow. So a standby waits longer than a disconnected flow, a minority of children cannot shorten the wait, and a small failure has the whole deadline.
2. Congestion extends a contention by a quarter of a deadline, not three quarters. A provisional refusal was otherwise shown too late for 2 s.
3. **Each disconnected flow whose first candidate has room widens the window by one, and each other takes 16 of that back.** In a shortage, none counts as having room. *Simulated*, 0 to 4% of the candidates are stale in the fiber cut, and 9 to 23% after a lost carrier, from the first step on.

## The wait

*Simulated* fiber cut. The parent's thread time differs between the runs by up to a factor of two, so only the counts compare well.

| Rule | p99 of the commit, s | Inversions (disconnected) |
| --- | ---: | ---: |
| One deadline from the agreement | 2.2 | 231 (0) |
| No wait, no window | 1.8 | 436 (0) |
| 750 ms from the failure, no window | 1.7 | 244 (0) |
| Rule 1 without any extension of the contention, no window, and twice the CPU time | 2.9 | 526 (4) |
| Rules 1 and 2, no window, and twice the CPU time | 2.7 | 462 (0) |

On *one machine*, with no other change, no wait and no window took 3.76 s (wait 90 s) against 4.70 s (wait 179 s). Rule 1 was not timed by itself.

## The window

All rows have rules 1 and 2, and the other speed work until 2f5f8a53. p99 is in s.

| Window | Fiber cut, *one machine* | Fiber cut, *16 machines* | Lost carrier, *16 machines* |
| --- | --- | ---: | ---: |
| As before | 3.12; 2.71 | 2.01 | 7.0 |
| None | 2.92; 2.65 | 1.82 | 8.3 |
| Four times the growth and the decline | | 1.70 | 8.6 |

So the fiber cut needs an open window, and the lost carrier a narrow one. Answers cannot tell them apart in time, since the first flows fit in both. Rule 3 uses what the parent knows before any answer.
Its first two forms let the window drift open in some *simulated* carrier cuts, which then took up to 81,000 rounds in 3 s instead of 53,000: one forgot stale candidates at the window's minimum, and one overlooked that searches within a step are rarely stale.

## What failed

| Idea | Result |
| --- | --- |
| Both paths of a disconnected flow in one update, at its own rank | *One machine:* 3.14 against 3.76 s at first, but 2.62 and 2.78 against 2.92 and 2.65 once the thread had less to do. *Simulated*, 185 flows of a lost carrier stay disconnected behind standbys. Rejected, and never committed. |
| A niceness of -15 for the parent's thread | Its wait for a core fell from 1.4 to 0.3 core-seconds in the first 2 s. But four runs took 4.8 to 6.6 s, against 4.4 s without. A fifth took 21 s: the slowest tenth of the domains needed a second for each barrier. All five were on busy hosts. |
| 8,192 starts in a step; 1,536 | 6.6 s each, on starved hosts, which shows nothing |
| 2,048 starts in a step | 2.76 s against 2.92 and 2.65 |
| Negotiating a standby while its first path is installed | Not built. A domain has one hold for each flow, so it could begin only with the commit, which saves one round trip of eight. |

**Wrong guess:** that idle cores meant a lack of parallel work. In the storm a fifth of the vCPUs are idle while dozens of threads are runnable. These virtual machines' kernel is set to pack threads onto fewer vCPUs, which is the likely cause.
