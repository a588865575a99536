# Links of latency 0 got a flow refused

**Found by** a model-made tester, on real processes.

**Symptom.** The only flow of an idle network stayed `refused` with `search_limit`, although it had a path.

**Cause.** A detour of latency 0 tied with the direct leg, so the candidate entered a domain twice and passed one switch twice. The domain rejects a loop, and relies on its correction to show a shorter path. At a tie it shows none, so the parent excluded a leg that every path needed.

**Fix.** Before a path is extracted, each exit is reached from the first visit to its domain that is as fast.

**Rejected.** Counting each link as at least 1 µs would falsify `latency_us`, and refuse a flow whose bound is exact. The queue's keys have no bits left for a count of links.

**Test.** `CompletenessTest.loopThatTiesWithTheOnlyPathRefusesNoFlow`. `detoursOfLatencyZeroRefuseNoFlow` failed at seed 4932 without the fix, and passes 10,000 seeds with it.
