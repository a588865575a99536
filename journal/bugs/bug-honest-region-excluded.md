# A blackhole got its honest region excluded

- **Found by** a model-made tester.
- **Symptom:** the shortest legs of a region crossed an honest domain and then one that dropped data. The top group excluded the whole region, and refused a flow that needed only the honest domain.
- **Cause:** the losses could not tell the two apart, so the region avoided one, here the honest one. The top group took the loss on the next leg as proof against the region.
- **Fix:** the top group excuses one wrong guess. After it, the region excludes the culprit if one is left, and otherwise avoids every remaining candidate, so it needs no third attempt.
- **Rejected:** guessing the domain next to the loss, which a liar steers with its counters. One excuse for each domain, with which a lying region would keep its transit for many rounds.
- **Cost:** a region that itself drops packets becomes suspect one round of losses later. With three or more candidates, an honest one can lose its transit for 30 s.
- **Test:** `HonestRegionTest.regionThatFirstAvoidsAnHonestDomainIsNotExcluded`.
