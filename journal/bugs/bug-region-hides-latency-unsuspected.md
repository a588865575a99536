# A region that hid latency was never suspect, and honest domains were

The other bug has since been [fixed in part](bug-hidden-latency-blames-region.md).

- **Found by** a model-made test of the real system with three tiers, in 3 of 3 runs. Release 0.3.0 suspected the region.
- **Symptom:** a region with false latencies stayed `healthy`, and its honest domains became `suspect`. One lying domain made its honest neighbours `suspect` too.
- **Cause:** the first attempt at [another bug](bug-hidden-latency-blames-region.md). The top group excused an accused region until a route created after the accusation was slow, but new flows join existing routes. The accused region suspected every domain that the slow routes shared, without a measurement of its own.
- **Fix:** that change is reverted, with its two fields in commands. Suspecting only a sole common domain would not do: under a lying region that domain is honest too, as in the test's second case.
- **Cost:** the other bug is open again.
- **Test:** `RegionLatencyTest`; all three cases fail without the revert.
