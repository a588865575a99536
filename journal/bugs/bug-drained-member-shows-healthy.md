# The console showed a drained domain of a region as healthy only

- **Found by** a model tester.
- **Cause:** the API's `drained` was null for such a domain.
- **Fix:** the top group takes it from its logged decisions.
- **Test:** `OverviewTest.marksDrainedDomainOfARegion`.
