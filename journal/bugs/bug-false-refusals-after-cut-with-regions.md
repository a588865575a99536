# Flows that fit are refused for seconds after a cut with honest regions

Open. A [later cause](../regions-at-size.md#what-changed) of refusals with `domain_unavailable` is fixed; no overloaded run has confirmed that it was the main one.

- **Found by** the independent checker (`false_refusal_during_run`), in the scenario `fiber-cut` of the workload `regions`, on 6 cores, which the cluster overloads. One run each of releases 0.3.0 and 0.4.0 had 4 violations.
- **Symptom:** the three examined flows were refused with `no_diverse_path` 2.2 to 2.4 s after the cut, fitted at 5 s, and showed `installed` at 6.3 s. No link was repaired meanwhile.
- **Cause:** not established. Each of them fitted on a link that other rerouted flows had filled to about 90% or more by then. That suggests other flows' temporary holds, and then the [backlog of retries](bug-retry-backlog.md).
- **Other runs:** in two overloaded runs that ended with 129 and 169 false refusals, 153 of 171 and 344 of 439 refused flows had `domain_unavailable`.
  The first was still installing hundreds of flows a second when it ended.
- **Fix:** none for these runs. Three causes of false refusals with regions are fixed: a [late domain](bug-late-domain-causes-no-retry.md), and [two faults of culprit sets](bug-culprit-set-refusals.md).
  Their share in these runs is unknown.
