# A false latency outlasted a region's release

- **Found by** a model-made tester, in two histories on release 0.5.0.
- **Symptom:** after a region with `false_costs` had recovered and was released, flows through it showed another `latency_us` than their paths had.
- **Cause,** as far as it can be reproduced: a child that still lies at the release's inspection answers it without legs. That counted as an answer, so nothing asked again before its next session.
  The lab ends a lie up to 20 ms after its command, and later on a starved machine. The two histories were not kept, so it is not proven that they had this cause.
- **Fix:** a reply that omits a leg counts as late, and the child's paths are inspected again after 2 s.
- **Cost:** such a liar causes one pass every 2 s, as a silent one already could.
- **Tests:** `RegionStatusTest.latencyIsCorrectedIfALieOutlastsTheRelease`. Every random seed now compares each record's latencies with the tables.

**Other attempts to reproduce it** showed no difference, so no second cause is known:

| Where | What |
| --- | --- |
| Simulator | 190 seeds with regions and a `false_costs` liar that stops before its release, with requests, crashes and lost disks during the lie |
| Real processes | The tester's history with its seed, but a region with `false_costs` in each of 8 rounds, and only kills and pauses beside it |
