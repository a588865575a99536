# A domain's failed flows delayed preemptions in its whole region

- **Found by** a model-made review; the known issues listed it.
- **Symptom:** in the simulator, a domain that failed 1,500 urgent flows delayed the preemption of a flow that avoided it from 0.3 to 3.3 s, because both crossed the same regions.
- **Cause:** the top group counted the trials that each *child* may have caused.
- **Fix:** it also counts them for each domain in a region, and the flows that avoid the busiest one have [their own budget](../preemption.md#whose-trials-go-first).
- **Cost:** one reference for each flow. Two liars can still delay any preemption.
- **Test:** `RegionPreemptionTest`.
