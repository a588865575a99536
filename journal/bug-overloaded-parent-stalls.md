# An overloaded parent stops answering (open)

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

**Not tried under overload.** Intervals of periodic work that grow with `Deadlines.getExcessLagNs`.

**Test.** None: the simulator has no CPU time.
