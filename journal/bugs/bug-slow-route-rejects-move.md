# A flow stayed above its bound beside a slow route that would have met it

- **Found by** reading, and confirmed by the test.
- **Symptom:** a flow with a bound of 150 ms stayed on a route with 250 ms, because the other had 80 ms and was impaired for a flow with a bound of 50 ms.
- **Cause:** `Planner.hasImpairedPathIn` rejected each route with the same impairment, although [a slow route impairs only the paths above their bound](bug-slow-route-degrades-every-flow.md).
- **Fix:** it asks `Impairment.affectsPath` for the candidate.
- **Cost:** none known.
- **Test:** `LatencyAuditTest.flowMovesToASlowRouteThatIsWithinItsOwnBound`.
