# A failover shortened a blackhole's exclusion

- **Found by** a model-made tester.
- **Symptom:** a second exclusion, of 60 s, ended 30 s after the parent restarted, and flows went into the blackhole again.
- **Cause:** the log had neither the end of an exclusion or suspicion, nor the count of lapsed suspicions that doubles the next.
- **Fix:** all three are logged, the ends as wall times. A new leader still waits at least the undoubled time, which covers older records and a changed clock.
- **Cost:** three new fields in the trust record.
- **Test:** `ExclusionFailoverTest`.
