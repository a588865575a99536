# A flow was refused although its leg could share a full label table's entries

- **Found by** the author of [switch admission](../switch-capacity.md), who listed it as a limit.
- **Symptom:** `no_capacity` for a flow whose shortest leg needed a new segment in a full switch, while a longer leg had its segment there already.
- **Cause:** the next search avoided all links that leave the switch.
- **Fix:** it avoids only the link of the leg that did not fit.
- **Second fix:** a leg that left by the same link, and diverged later, was still excluded. If the first searches find nothing, the domain now avoids each later link of the leg in turn,
  breadth first. A segment stands for the whole rest of its leg, so a leg that fits must differ in one of them.
- **Cost:** up to one search for each link of a full switch, and up to 32 more for a request that these do not satisfy. The time was not measured.
- **Limit:** the bound of 32 searches. No network that needs more was built.
- **Tests:** `FalseRefusalTest.flowSharesTheSegmentsOfAFullLabelTable`, `flowSharesASegmentWhoseLegDivergesAfterTheFullSwitch`.
