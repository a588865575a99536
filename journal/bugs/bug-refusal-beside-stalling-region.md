# A stalling region got a flow refused that could avoid it

- **Found by** a model-made tester.
- **Symptom:** a flow with a path inside its own region was refused as `domain_unavailable`, and installed 0.3 to 1 s later. A shorter path crossed a region that stalled.
- **Cause:** a flow that was pending for 1 s was refused if a slow region had ever delayed it. The transit deadline is 1 s too, so the refusal came just as the next attempt avoided the region.
  The test showed a second cause: the honest source region, which had handed the flow up, was marked slow for reporting nothing meanwhile.
- **Fix:** a transit region counts only if an attempt crosses it although it was a last resort, or if two attempts have failed. The check is repeated after 0.25 s.
  A source region's silence counts only from the end of the parent's own update.
- **Cost:** a flow that needs a faulty transit region is refused up to 0.25 s later.
- **Test:** `HonestRegionTest.stallingRegionGetsOnlyAFlowThatNeedsItRefused`.
