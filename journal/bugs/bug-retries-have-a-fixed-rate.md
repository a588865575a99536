# Thousands of refused flows that fit are installed at a fixed rate (open)

- **Found by** a model-made reduction of the [lost carrier's late refusals](../shortages.md#searching-from-the-destination), in the simulator, without CPU time.
- **Symptom:** with rounds of 200 ms, 8,000 standbys are repaired within 2 s of a cut. If they are refused first, and a delete then makes room for all, only 2,112 are installed 2 s after it.
- **Cause:** `RefusalWatch` lets the retries of standbys fill the allocator up to 1,024 demands, also while all succeed. That gives about 1,100 in 500 ms.
  The real cut adds the searches' CPU time, and retries that fail.
- **Test:** `RetryRateTest.thousandsOfRefusedFlowsThatFitAreInstalledWithinTwoSeconds` is expected to fail. It passes with 100 flows.
