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

A pass over the 7,000 flows still costs about 9 CPU-s, more than half of it in every parent replica. The next step would be for domains to
advertise costs for each bandwidth, so that a retry needs no round at all.
