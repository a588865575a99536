# An idle route stayed `degraded` long after a loss inside a region

**Found by** the simulator, in a model-made run of seed 94004056 with `--tiers 3` at d55be0c9.

**Symptom.** A standby still showed `standby_failed` 600 s after a liar on it had recovered.

**Cause.** A route recovers once 512 packets have crossed it. A group probes the lossy routes that it has found. But a region cannot probe a route that starts outside it, and
the top group did not check the routes that a region reports. Only the probes of its audits crossed them.

**Fix.** Each such report starts a check in the group above. An idle flow is `ok` again after 252 s in the test, against 1,006 s before, and 115 s without regions.

**Cost.** One check every 2 s for each such route, within the existing quota.

**Test.** `LossRecoveryTest`.
