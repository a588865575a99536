# One token's exports ended a gateway, or delayed every other token

**Found by** model-made testers, on real processes of 0.5.0.

**How it showed.** With 120,000 flows, 2,000 concurrent exports of one viewer ended the gateway with `OutOfMemoryError`, and so did 64 clients that retried after 2 s. With 36,000 flows, 100 exports delayed another token's batch by 19 to 39 s.
Four batches with 65,536 `destinations` of equal hash codes blocked all listings for over 20 s.

**Cause.** An export copied the list of all flows, and then joined the one queue of the four workers, which had no bound and kept the tasks of closed connections. `Set.copyOf` is quadratic with equal hash codes.

**Fix.** `WorkerQueue` gives the tokens turns, and one token at most three workers. A listing, count or export scans the mirror only at its turn, and never for a closed connection. A read without a turn within 5 s gets 429.
The parser ends a list at its 257th entry.

**Cost.** One token's batches are parsed on three threads instead of four. In the second case, 16 exports got 200 and 84 got 429, and the other token's batch took 0.4 s (one run on 3 cores).

**Tests.** `WorkerQueueTest`, `MatchFormatsTest.parserEndsAtTheLimitOfAList`.
