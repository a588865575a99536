# Wrong answers around failovers and restarts

Each has a test that failed before its fix. The seeds are those of 0066fef6 unless they name a commit, and the client histories are model-made.

| Symptom | Cause | Rule |
| --- | --- | --- |
| A flow on a link with a small MTU showed `ok` after a failover of its region, or of the top group. | The new leader took a silent transit domain's missing findings for their end. | A leg is unverified until its child has reported to this leader. |
| A port's drops during a failover were missed. | The first reading was the baseline. | The last reading is logged, with the next batch. An append of its own shifted three timed tests past their bounds, so those have little margin. |
| An idle standby stayed `degraded` (seed 98002473, three tiers). | A region impaired all routes through an excluded domain, and had no counter behind that domain. | That impairment ends with the exclusion. Elsewhere it needs the counter behind the domain; the one before it had sufficed. |
| A flow stayed refused for its own capacity (seed 98002530, three tiers). | A Reserve overtook the assignment of its key, which waited for a commit. | All Commands of that session wait for the commit. |
| A delete was confirmed while its entry forwarded as an orphan (seed 99000338). | The entry had the rate of an earlier revision, which counted as a later request. | An entry's form is no evidence while the log shows that an earlier request may be in effect. A lost modification behind such a log is then undone. |
| A flow that was deleted and put again showed `installed`, and did not forward (seed 99004536, three tiers, at 12af628f). | The recovering top group sent the successor before it could remove the unsurveyed predecessor. The recovering region kept both, and gave the domain the predecessor again. | The successor of a pending delete waits for a survey too. |
| A DELETE with the `If-Match` of a finished delete got 202. | A tombstone keeps the delete's revision. The restart in the report was a coincidence. | Only a pending delete matches. |
| A flow without loss showed `loss 60%` after an upgrade on Open vSwitch. | Probably a counter that restarted in a gap of the readings, and had passed its last value. That gives 56% in the simulator; the real run kept no counters. | A count that the gap's packets can explain restarts the estimate. |
| The lab reported `installed_before_path`. | Its final listing arrived behind newer events. | A row of a flow that has changed since the request is dropped; that flow is read again. |

## No bugs

- **`removal_unconfirmed` for 60 s after a put.** In each of the four flows that were read from the histories, a domain or region was quarantined; in the three with two tiers it was the source, which confirms no removal.
- **573 paths removed after a switch thread had starved for 30 s.** Those switches forwarded nothing and sent no hello for 30 s, which is what a dead host does.
- **An excess latency above `legDrainNs` without a verdict.** In a deployment that is over 4 s, which is a documented limit.
- **`flow delete` exits with 4 while the source domain is paused.** The flow still forwards then. `--wait 0s` exits with 0 at the acknowledgement.

## Not traced

Seed 680 with two tiers failed once at about 0bee43c3 with `latency_unverified`, and passes at 0066fef6.
