# An honest child was quarantined for a leg with many SRLGs

- **Found by** a model-made tester.
- **Symptom:** one flow whose leg crossed 300 shared SRLGs got its region quarantined, in a network that `network validate` accepts.
- **Cause:** the parent took more than 256 for a lie, and nothing limits the inventory. The same held for a domain.
- **Fix:** the limit is the number of shared SRLGs in the inventory. The other limits on an answer already follow from the inventory or the request.
- **Cost:** none.
- **Test:** `HonestRegionTest.legMayCrossEverySharedSrlg`.
