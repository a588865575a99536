# A flow was refused although its leg could share a full label table's entries

Fixed in part.

- **Found by** the author of [switch admission](switch-capacity.md), who listed it as a limit.
- **Symptom:** `no_capacity` for a flow whose shortest leg needed a new segment in a full switch, while a longer leg had its segment there already.
- **Cause:** the next search avoided all links that leave the switch.
- **Fix:** it avoids only the link of the leg that did not fit.
- **Cost:** up to one search for each link of a full switch, instead of one.
- **Limit:** a leg that leaves by the same link, and diverges later, is still excluded. The search can exclude links, but not suffixes. No fix for that was attempted.
- **Tests:** `FalseRefusalTest.flowSharesTheSegmentsOfAFullLabelTable`. `flowSharesASegmentWhoseLegDivergesAfterTheFullSwitch` shows the limit, and is expected to fail.
