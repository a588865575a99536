# A parent that tolerates a lying replica

## Problem

Raft believes its leader, and its election believes a candidate's claim about its log. One compromised parent replica
could change or delete every flow. [parent-replay.md](parent-replay.md) covers the controller's side and the cost of a
reroute; this entry covers the protocol.

## Options

| Option | Finding |
| --- | --- |
| A library | Maven Central's mirror resolved none of the four coordinates tried: two for BFT-SMaRt, and Besu's QBFT and Hedera's platform at one version each. They were recalled, not listed, and the local package index has no BFT library. The last two are parts of blockchains. Nothing was measured. |
| Attestations over the Ratis log | Not built. Followers would need a validator for each kind of decision, from its signed cause: a second controller. Ratis's election and log truncation would still believe a liar, and replacing those is the whole of a BFT protocol. |
| PBFT over inputs, with every replica executing | Chosen. The controller was already deterministic, and new kinds of decision need no new checks. It costs four executions. |

So only one option was built, and the comparison is with the Raft parent that it replaced.

## Decisions

- **Two matching outputs, not three.** The first design had children wait for three replicas, each with its own disk. Then
  one restarted replica, which cannot execute, leaves no slack: a liar could withhold outputs where no replica sees it, so
  every restart would need a new generation, and a liar could fake restarts for ever. Instead an executor releases outputs
  when three disks have the writes, and two outputs suffice. A generation ends when two replicas ask, which a liar cannot do alone.
- **Views apart from generations.** A new controller costs about 5 s at full size. A new leader keeps the old controllers.
- **Entries carry two signatures.** With a liar and one lost disk, a committed entry may be on one honest disk. Its holder must
  be able to prove it, and the liar must not be able to claim a longer log. This costs one message delay before each write.
- **No snapshots.** A snapshot needs its own digest, certificate, transfer and background thread, and the Raft parent's
  fell inside storms. Compaction inside the chain is deterministic, so one mechanism copies and verifies everything.
- **State, not events.** One status message repeats a replica's vote, lock, complaints and tip. Nothing needs retransmission
  logic, and one step coalesces many changes.
- **A clock of the group's own.** Bounding time stamps by wall clocks would have made NTP a condition of progress.

## What was wrong on the way

- On paper: a restarted replica's earlier process could have promised a generation that only the liar knew of. A replica now
  promises only after a third has the generation on disk. `PROMISE_ALONE` in `generations.pml` is that counterexample.
- Replica signatures were first accepted after revocation, since the disks hold them. A replaced liar's key and one new liar
  could then have forged a store. Revoked keys are now refused, and replicas sign their idle tips again.
- Acknowledgements first compared indexes only. Two versions of the controller on two replicas each would have committed two
  histories. They now compare digests.
- A model's review of the code found that the limit on a session's out-of-order inputs counted their signatures, which no digest
  covers. A lying child could have made honest replicas deliver different inputs. No simulated child sends 32 MiB, so no seed showed it.
- A commit first waited for the third-fastest execution. A lagging replica now copies entries.
- The first pacing, 2 ms, gave 320 to 380 batches a second on `wolders` in normal hours, at about 1 ms of the agreement's
  thread for each batch and replica. On two cores `small` failed its fiber cut. Ordering was not the slow part: in a traced run on a
  shared machine, a batch took 2 to 4 ms (p50) from proposal to its second execution, and an entry 4 to 10 ms from its second
  append to its commit. The pacer and the move onto the connections' thread landed together, so neither has a figure of its own.
- The pacer's first floor, 10 ms, took the median from request to installed on `wolders` from 65 to 120 ms, since a request passes through
  many batches. The floor is now 4 ms, and only slow votes raise it.

## Model checking

| Model | Bounds | States | Result |
| --- | --- | --- | --- |
| `views.pml` | 2 views, 3 candidate batches (in CI) | 754,661 | no error |
| | 2 views, 4 batches | 6,220,547 | no error |
| | 3 views, 2 batches | 2,169,207 | no error |
| | 3 views, 3 batches | 87,009,255 | no error, but out of memory before the end |
| `generations.pml` | 2 generations of 2 entries (in CI) | 1,151,911 | no error |
| | 3 generations of 1 entry | 6,138,137 | no error |

The first models did not finish in 40 s. Sending and committing as early as allowed, dropping votes and locks that only restrict
later steps, and breaking two symmetries made them fit. The views model treats a restart and its recovery as one step.

## How much the random adversary finds

The protocol passed its first 3,000 seeds, which proved little. So eleven rules were broken in the code, one at a time, and
`RandomAgreementTest` ran 400 seeds on each.

| Broken rule | Seeds that failed | With a tactic for each peer, and cut links |
| --- | --- | --- |
| Two votes make a lock | 400 | |
| One complaint ends a generation | 399 | |
| A generation ignores promises | 15 | |
| Relayed inputs are not checked | 10 | |
| Two locks commit a batch | 0 | 1 |
| Two disks commit an entry | 0 | 1 |
| A view ignores promises | 0 | 0 |
| A restarted replica votes at once | 0 | 0 |
| Recovery asks two peers, or none (two variants) | 0 | 0 |
| One signature proves a tip | 0 | 0 |

Random search is weak against rules that matter in one narrow schedule. `QuorumRulesTest` was written for these, and it or
`RestartTest` fails for each of the last seven.

## Seeds

| Run | Commit | Result |
| --- | --- | --- |
| `lab simulate --parent liar`, seeds 1 to 100,000 | e3c9b4d | 1 failed |
| The same | 1473ecb | all passed |
| `--parent unattested_liar`, 200 seeds | 1473ecb | 138 failed, as intended |
| `--parent replicas`, 5,000 seeds | 1473ecb | all passed |
| `RandomAgreementTest`, 10,000 seeds | 1473ecb | all passed |

The failure, seed 52329, owed nothing to the liar. A domain reported a broken first leg and died before it logged that. Its next leader
listed the path, and the parent failed the path's route, which a healthy flow shared. The seed passes on the old build with the fix
(`Synchronizer.reinstateBrokenPaths`). A seed takes about 0.4 s of CPU time.

On a0b5eb3, 2 of the 100,000 liar seeds failed. In seed 33461 the controller answered requests, but none of its timers expired, so it welcomed no
domain for 30 s: the ordered time was ahead of the group's clock, presumably pulled back by restarts. `GroupClock.catchUp` fixes that seed.
**Seed 12160 is not fixed:** a bidirectional flow stays refused for capacity although it fits. It looks like a missed wake-up of its retry, and was not traced.

With the lie at the moment of the reference fiber cut, one run each on 86111fb had no violation. The reroute p99 was 2,569 ms for a forging leader,
2,464 for a censoring one, and 1,821 and 1,757 for a follower, on a machine that is slower than the one of the headline figure.
