# Running the parent's controller on every replica

[byzantine-parent.md](byzantine-parent.md) covers the protocol that orders the inputs. This entry covers the controller's
side, its peers, and what they cost. [`replay`](../replay/src/main/java/io/bulkhead/replay/package-info.java) describes the result.

## The searches

The path searches read a racy array, so that thousands of them do not choose the same last capacity
([reroute-storm.md](reroute-storm.md)). Replicas would disagree on it.

| Option | Finding |
| --- | --- |
| Every replica searches a snapshot | Deterministic, but brings back the collisions that the racy array removed. Not built. |
| The leader sends its candidate, and followers verify it | Needs a second statement of every rule: diversity, groups, corrections, credits. A candidate that a correction excludes could also make an honest domain fail again and again. Not built. |
| The leader sends the candidate's links, and every replica runs the ordinary search over only those | Chosen. Any result is one that an honest search gives when the other links are full, so there is nothing to verify. `CompletenessTest` passes with random proposals. |

The first guess was that so small a search costs nothing. It cost 1.1 CPU-seconds on each replica, against 1.5 for the leader's
full one, of which 0.2 built the A* estimates. `ProposedLinks` now replaces them with zeros.

A worse mistake was where the searches ran. The controller waits for a proposal's searches, and a refusal's full search ran
there too, and can take milliseconds. It is now a task of its own.

## Outputs

One replica could send the body and the others a digest. That needs a hash on each side, a fetch when the body is withheld, and a
timer to notice. Instead every replica sends the body, and the peer compares bytes: a domain's JVM has no SHA-256 intrinsic,
and the profile shows the cost to follow the number of messages, not their size.

Nothing is retransmitted. A lost output stalls the session, and the peer opens another, which the controllers already handle
as a lost connection.

Commit callbacks could run at once, with every output held until its batch is on disk. Then a Reserve would wait for a
write that it does not need, four times in each reroute. The leader announces commits instead, and outputs wait only for
those. The first form was not built.

## What was wrong on the way

- The check for a crawling leader first measured time alone, and deposed an honest leader in at least 7 of 15 runs of `small` on 4 cores.
  It now allows four batches too, however long they take. None of the next 9 runs changed its leader.
- All worker tasks had the searches' deadline of 400 ms. The analysis of packet counters takes 600 ms at full size, so the
  controller waited for it.
- The leader held the next batch until its controller had caught up. An input then waited for two or three long steps, at each of
  about nine hops of a reroute. It now orders inputs continuously, and omits only the step.
- The latency audit timed probes on the parent's clock, to 10 ms. A leader may delay a chosen report by 130 ms, so it could have
  failed a healthy route. The destination's clock now does the timing.

## Cost

The figures are the reroute p99 of `wolders` `fiber-cut`, in ms. `3a9e89e` is the last commit with a Raft parent. Other speed
work landed between the commits, in the parent and in the domains, so no row isolates one change, and the later rows flatter the replay.

With each parent replica on its own machine (10 machines of 8 cores, alternating runs, the independent checker):

| Commit | Runs | Request to installed before the cut, p50 |
| --- | --- | --- |
| Raft, `3a9e89e` | 1,938, 1,757, 1,549 | 76 to 86 |
| Replay, `9d382ab` | 1,965, 1,975, 2,051 | 192 to 254 |

The medians differ by 12%. A single request takes 2.5 times as long, since each of its hops waits for a batch.

With all processes on one machine of 32 vCPUs, the four executions compete with each other and with the domains:

| Commit | Change | Runs |
| --- | --- | --- |
| `3a9e89e` | Raft | 1,483, 1,229, and 3,800 while the host took CPU time |
| `6d0a7b8` | The first replay | 2,729, 2,722, 3,008 |
| `6be53a8` | Two replicas execute at niceness 19; no collection in the storm | 2,212, 2,768, 3,028 |
| `d8acc25` | Full searches off the critical path, steps omitted, four output threads, paced batches | 2,184, 2,220, 2,413 |
| `f8e1bca` | Postponed execution, hashes in BoringSSL, and a warm-up of the parent | 1,395, 1,336, 1,319 |
| `3a9e89e` | Raft again, alternating with the row above | 1,261, 1,284, 1,556 |

The last two medians differ by 4%. In those runs a request outside the storm took 75 to 83 ms (p50) against 37 to 44, and the machine
needed 64 GiB against 52. Postponement by itself, with the parent on the C1 compiler, took the runs from 1,851, 2,007 and 2,076 to 1,672, 1,740 and 1,852.

In a profiled storm the first replay's four processes took 33 of the machine's 76 CPU-seconds: compilation 6, collection 5.8, the
controllers 5, the proposed searches 4.7, I/O 3.6, the workers 2.9, the agreement 2.5 and encoding 2.4.

Niceness (`ca2433c`, removed in `31991fe`) looked better than a change to the product: it needs no protocol, and a liar cannot exploit it. It gained
nothing that we could measure. The machine had idle vCPUs, so the two replicas ran anyway, and still took 7 CPU-seconds, on cores that other threads shared.
They now postpone their execution outright. That weakens the bound on a liar's delays and helps only where the replicas share a machine,
so it is an option that only the lab sets. [Performance](../docs/performance.md) has the present figures.
