# With four tiers, some flows never got around a liar

- **Found by** a model-made sweep of small networks in the simulator: 3 of 500 flows delivered nothing after 15 s, and 15 more needed over 2 s.
- **Causes:** the top group did not know which domain of an inner region has an endpoint, a repeated loss was charged to only one of its suspects, and a refused flow lost its penalties when it was handed up.
- **Fix and figures:** see [faults in regions](../faults-in-regions.md#four-tiers).
- **Cost:** with four tiers, the top group now applies the flow limit of each domain, as it does with three.
- **Test:** `RegionAvoidanceTest.flowGetsAroundALiarWithFourTiersWithinTwoSeconds`.
