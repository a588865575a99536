# A flow stayed refused after a region's late domain had answered

- **Found by** a model-made review, in search of the [false refusals on overloaded machines](bug-false-refusals-after-cut-with-regions.md).
- **Symptom:** a domain of a region paused for 2.5 to 4.5 s. A flow that needed it was installed only 3.1 s after the pause, in the simulator.
- **Cause:** the region gave up on the domain, and the top group refused the flow and waited for a change. The domain kept its session and its costs,
  so the next change was the end of its 3 s as a last resort.
- **Fix:** once such a domain answers, the region advertises its costs again, which makes the top group retry.
- **Cost:** at most one more advertisement a second from each region, with the retries that it causes. That was not measured at full size.
- **Test:** `FalseRefusalTest.flowIsRetriedOnceALateDomainOfARegionAnswers`.
