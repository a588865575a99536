# A flow never got around a liar inside a region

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
- **Still open:** 2 of 1,000 networks fail, and 13 take 2.2 to 3.8 s. In the failures, also of a sweep with ten flows, an endpoint is in the liar's region, and the other path
  leaves that region and enters it again. They are not traced to the end.
- **Tests:** `RegionAvoidanceTest`. `flowLeavesAndEntersTheRegionOfItsDestination` is expected to fail.
