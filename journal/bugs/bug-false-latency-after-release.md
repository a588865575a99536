# A false latency outlasted a region's release (open, not reproduced)

**Found by** a model-made tester, in two histories on release 0.5.0.

**Symptom.** After a region with `false_costs` had recovered and was released, flows through it showed another `latency_us` than their paths had.

**Attempts to reproduce it,** without a difference in either:

| Where | What |
| --- | --- |
| Simulator | 40 seeds with two regions, up to 12 flows that were put during the lie, and crashes and lost disks of the other groups |
| Real processes | The tester's history with its seed, but a region with `false_costs` in each of 8 rounds, and only kills and pauses beside it |

**A lead, by reading.** A region that still lies at the release's inspection answers it without legs. That counts as an answer, so nothing asks again before its next session. The lab ends a lie up to 20 ms after its command.
