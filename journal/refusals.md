# Refusals in a full network

Without `carrier-5`, about 7,000 flows of `wolders` lack capacity, nearly all on the way into one control centre. Retrying them took
every core, and the run still ended with about 100 false refusals.

The numbers are from the simulator on one thread, with the carrier's boundary links cut, unless they say otherwise. They are single runs on a
busy machine: differences below 15% mean nothing.

## What the time went to

The assumption was that every retry costs 0.7 ms. It was a heavy tail: 100 of 42,000 negotiations took 19 of 35 s, one of them a whole
second, and most of those *succeeded*. The pair search, ordered by latency, visited every combination of the alternatives of several
corrections. The options were compared on 2,641 recorded searches, which included every hard one:

| Pair search | Time | Slowest | Out of nodes |
| --- | ---: | ---: | ---: |
| By latency | 18.7 s | 305 ms | 51 |
| Shared risks before corrections | 17.3 s | 255 ms | 49 |
| The correction that failed most often first | 13.6 s | 299 ms | 29 |
| Depth first | 4.9 s | 314 ms | 4 |
| Depth first, with the first of these | 2.2 s | 198 ms | 3 |
| Depth first, with both (chosen) | 1.6 s | 51 ms | 0 |

The pairs of easy searches became 0.5% longer, and those of hard ones 3%. Ordering by the number of contradicted corrections halved that, and
was not worth its code.

## Each change

| Change | Gain |
| --- | --- |
| A full link is tested once in a search, not from every entry | Recorded searches: 6.0 s to 4.7 s |
| After four nodes, a backward search makes the estimates exact | The same: 4.7 s to 2.9 s |
| A flow that loses the race for a link treats all full links as full | 1,375 flows out of rounds, to none |
| One row of a correction bounds all ports | Inconclusive corrections: 334 to 30. Negotiations above 10 rounds: about 900 to 340. |
| A trial skips the search for a partner | 4.6 rounds to 3.0 |
| A trial repeats the last corrected requests first | 1.5 s of retries: 14.3 CPU-s to 11.4 |
| A leg that is full without its SRLGs is corrected without them, and long negotiations wait longer | The same: 15.0 CPU-s to 9.6. Flows out of rounds: 16 to none. |

The correction without SRLGs gained nothing while it covered only requests with one side. The 16 flows sent two, each time with another set of
avoided SRLGs, and learned 60 times that the same carrier was full.

On a cluster, about 400 refusals a second changed their reason between two retries, and each change was logged and sent to clients. A retry in
the same topology now keeps its reason, and skips the search that finds it.

## Waking fewer flows

A refusal now waits for the links and domains that it lacked. That ends retries in a quiet network, and for flows that lack no capacity. It
does little for these 7,000 under 30 operator changes a second: they all name the same few domains, and some full link there gains room
several times a second. Only 37% of retries got exactly the answers of the one before.

| Option | Verdict |
| --- | --- |
| A waiting list for each flow in the domain | A correction's rows touch every full link of the domain, so it would wake the same flows. Not built. |
| Withdraw the notice when the capacity is taken | Of 9,500 links that gained room, 88% still had it after 1.5 s. Not built. |
| Retries by priority | Priority 0 starved while higher ones were woken again: 134 false refusals on a cluster. Flows now take turns. |
| 256 retries at a time instead of 512 | With four parent replicas, the rounds were too few for their latency. Reverted. |

Keeping the reason, and ending a retry whose answers are unchanged, took a retry from 1.3 ms to 0.7 ms; that compares two machines.

## Before proofs

`covert-blackhole` on `wolders`, single runs on one shared 32-vCPU machine. Only the row with the initial load of 17 s and four replicas had it alone.

| Version | Parent replicas | Initial load | False refusals | Left the blackhole, p99 |
| --- | ---: | ---: | ---: | ---: |
| Before | 3 (Raft) | | 84 | 9.4 s |
| Shortages, depth first | 3 (Raft) | 23 s | 135 | 10.1 s |
| Evacuation in one step, inferred bounds, turns | 3 (Raft) | 17 s | 3 | 4.4 s |
| All changes above, and 1,536 retries at a time | 4 | 17 s | 29 | 5.8 s |
| 1,024 at a time, and a successful trial passes on its corrections | 4 | 28 s | 54 | 13.2 s |

Neither of the last two changes was kept: no run showed that it helps. With four replicas the routes fail 1.2 s after the compromise, the first flows are
back a second later, and the parent then uses 16 cores for as long as the run lasts. A pass over the refused flows takes about 2 s. Two of the 29 were
installed in the last second of the run, more than 3 s after their capacity was free; a round took about 130 ms, and such flows need many.

What a trace of the simulator suggested then:

- Most notices in the last seconds seem to come from holds: one real attempt fills about 20 links for a moment, concurrent trials see that, and the release wakes every
  flow of that bandwidth. A notice could name the oldest request that found the link full, and wake only flows refused since.
- Domains could advertise costs for each bandwidth, so that a retry needs no round.
- `fiber-cut-churn` has the same failure, because quarantining the flooding carrier leaves 7,400 more flows refused. Its packets still arrive, so it could stay a last resort.

## Proofs

The first plan was a minimum cut beside the busier endpoint, inside its domain. That guess was wrong: only 2 of 50 sampled proofs lie in one
domain. Most have two or three, some nine, and 46 were for a missing standby, whose cut depends on the flow's own reservations. So the
parent reduces the negotiation's own corrections and full links to a subset that still leaves no candidate, and each child watches only those.

`wolders` in the simulator on one thread, with the boundary links of `carrier-5` cut, the workload's changes, and no contingency plans. Rates are
from 6 to 14 s after the cut. These are single runs on a busy machine: the counts are exact, and the CPU times vary by a third.

| Version | CPU-s in the first 2 s | Retries a second | Rounds a second | CPU-s a second | Installed after 14 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Shortages only | 45 | 9,510 | 20,800 | 6.9 | 113,361 |
| Proofs, removing each correction and link in turn (4 to 6 s) | 175 | 490 | 2,200 | 9.9 | |
| Links by constraint generation, and half as many searches | 61 | 820 | 2,300 | 6.8 | 113,316 |
| The four changes below, measured only together (chosen) | 46 | 590 | 1,300 | 3.1 | 113,409 |

- A proof has a budget of search nodes, and is built only in an update's last search, outside a storm.
- All corrections are first tried without their latencies, which saves one search for each.
- A retry repeats only the proof's requests, and ends without a search if the condition IDs are the same.
- A false condition remembers the path that contradicts it, and is searched again only when that path loses capacity.

What failed:

- On 9 and 13 machines, the parent stopped answering after the fault of `covert-blackhole`. The proofs were the first suspect, but a build
  without them stalls too, and a profile shows loss detection. No lab run of `wolders` has confirmed the proofs.
- The first version never tested a region's conditions. The three-tier seeds found that as false refusals within a minute.

One detail is easy to miss: the parent infers bounds between ports from a row, so a condition must search from every port at its distance, not from the row's origin alone.

The remaining retries have real causes: a cut has room, and several batches start before one flow holds it. A flow that fits negotiates twice, as a
trial and then with holds. A domain's own refused flows are still all searched again up to five times a second while capacity is being freed.

[The allocator](allocator.md) has since replaced this scheduling.
