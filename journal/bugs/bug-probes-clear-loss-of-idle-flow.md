# Probes cleared the loss of an idle flow, and a shown latency was too low

**Found by** two simulator tests, when further entries in the switches shifted their random numbers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A flow that had lost 30% of its data showed `ok` 7 s after it fell idle, with the fault unchanged. | A first loss of a quarter or more ends after 32 packets without loss, and the check's own probes counted. | That lower count is for an outage, so it ends with the fourth proof of a steady loss. |
| `measured_latency_us` was 53.4 ms while every packet took at least 54 ms. | The published estimate had the 2 ms subtracted that only the decision tolerates. | It is published without that. The proven latency is unchanged. |

**Failed attempt.** Requiring data in the latest measurement: that of an idle route sometimes takes probes for data.

**Cost.** An idle route needs 512 probes to clear a heavy partial loss, as for a light one.

**Tests.** `RestoredHealthTest.lossyFlowThatIsIdleAfterARestartIsNeverOk` and `SmallLatencyExcessTest.varyingDelayThatAlwaysExceedsTheBoundIsFound`, both unchanged.
