# A flow never got around a liar inside a region

The pinned test now passes, and [a later sweep](../faults-in-regions.md) has what remains.

- **Found by** two seeds, a model-made tester, and a sweep of 400 small three-tier networks with one liar and one flow that could avoid it.
- **Symptom:** in 39 of the 400, the flow was still refused, or still in a blackhole, after 15 s. Without regions, none of 200 took more than 1.4 s.
- **Causes:** after a loss the top group excluded the link before the observer for 3 s, even if every path needed it. The region's last resorts lapse after the same 3 s,
  so the next attempt took the same leg. Also, a loss makes both domains around it last resorts, and a region that needed one admitted all.
- **Fix:** a flow avoids the links by which it entered and left the region only if it can (`SuspectLinks`), and after a second loss
  the pairs of ports. A region admits only the last resorts without which it has no legs.
  The refusal no longer calls a region faulty that only has a last resort.
- **Failed attempt:** avoiding one of those links at a time. The flow alternated between two ports of the liar.
- **Cost:** a flow on a lossy link between regions that has no other moves three times before it stays. A region's longer legs can use up the latency that
  another region needs; the flow is then refused until the last resort lapses.
- **Tests:** `RegionAvoidanceTest`.

## A path that leaves the liar's region and enters it again

That fix left 24 of 4,433 random small three-tier networks without a delivered packet after 15 s. These causes were in `SuspectLinks`:

| Cause | Fix |
| --- | --- |
| A set of links or crossings that missed one of the lossy routes found that route again. | Each set has an element of every loss. |
| A route inside one region has no links, so its loss was not recorded. | Its crossing is. |
| A region's report counted for its first visit only, and all crossings of a region were avoided together, also one that every path needs. | Up to 12 further searches avoid one crossing of each loss. |
| A liar with three ports used up the three losses. | Up to six losses within 5 s of each other are admitted, if each has a new crossing. |

- **Failed attempt:** adding all visits to the region's one list of crossings. The sweep improved, but the pinned test failed, since the list then had a needed crossing.
- **Still open:** 5 of the 4,433 fail, and 20 take over 4 s (25 before). Five networks became slower, by 0.8 to 6.4 s. The fixes were developed on networks of this sweep.
  In two traced failures the flow needs an honest domain of the liar's region, and the liar's ports use up that region's deadlines, so `Avoidance` leaves the whole region out.
  `flowCrossesTheRegionOfALiarWithSeveralPorts` is expected to fail.
- **Cost:** those searches, for a flow with repeated losses at a region.
- **Tests:** `flowLeavesAndEntersTheRegionOfItsDestination`, and `flowLeavesAndEntersTheRegionOfItsSource` with five networks of the sweep.
