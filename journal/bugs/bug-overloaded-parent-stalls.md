# An overloaded parent stops answering

**Found by** two runs of `wolders` on 20 cores, of which other jobs took about six.

**Symptom.** In `fiber-cut-double`, the API answered 503 for the remaining 180 s, and the cut's flows were not rerouted. In `blackhole`, flows left after 23 s, and the
final listing timed out. The judge then reports each unlisted flow as `flow_missing`: 119,996 and 8,169. Neither run shows what the parent had stored.

**Cause.** The group orders batches whether or not the controller's thread has executed the earlier ones, up to 64 MiB, and each 60 ms of their time
has a step. Periodic work follows that time too, so it does not become rarer while the thread is behind. Stack samples of the second run:

| Phase | Median lag | Periodic work, as a share of the thread |
| --- | --- | --- |
| Before the fault | 3 s | `FindingTracker.applyFindings` 29% |
| The first 15 s after it | 2 to 3 s | `RouteMonitor.advanceRound` 26%, `Refusals.expireUpdates` 10% |
| The next 25 s | 3 to 6 s | `Refusals.expireUpdates` 22%, `FindingTracker.applyFindings` 10% |

**Fix.** The fixed 60 ms were there so that a lying leader cannot stop the steps. A step of a storm takes 0.3 to 1 s, so each one queued several more, and every round
waited for that queue. `Execution` now forces a step only after the controller's median lag, within 60 ms and 2 s. The lag is part of the replicated state, and includes the
time of a step. Omitting steps does not raise it, so a liar gains at most one lag for each round.

Single runs of `wolders` with timers in the controller, on 32 vCPUs (AMD EPYC):

| Variant | Run | Unexecuted batches, s | Result |
| --- | --- | --- | --- |
| 60 ms | `fiber-cut-double`, 16 vCPUs | 4 to 6 | 4,230 of 42,935 flows never rerouted; 20,059 pending |
| 1 s | the same | 0.3 to 1.1 | 7 never rerouted; 6 pending; the final listing still failed |
| 1 s | `fiber-cut-parent-down` | 0.1 to 2.9 | passed; p99 24.7 s |
| The controller skips steps for a third of the lag | `blackhole` | up to 1 | no false refusal, but 646 unexplained losses, not traced. It delays an idle controller too, so it was dropped. |
| The lag (chosen) | `blackhole` | up to 1.2 | passed |

So `FindingTracker` was not the cause: with fewer steps it takes 0 to 4% of the thread.

**Cost.** In a storm, a lying leader can delay each round by up to one more lag.

**Test.** `ReplayTest.forcesOneOmittedStepForEachLag`.
