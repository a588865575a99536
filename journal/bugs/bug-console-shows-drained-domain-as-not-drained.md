# The console showed a drained domain of a region as not drained

**Found by** a model-made tester, in a browser.

**Symptom.** After the drain of a domain inside a region, the console's list showed `unknown`, the details said that the drain had ended, and Undrain failed.

**Cause.** The list of drains gives the region as such a drain's `domain`, and the console passes that on. The gateway accepted a region only for a link, and the console read its 404 as the end of the drain.

**Fix.** The gateway also accepts a domain's own region. Omitting the field from the list would have changed a released reply.

**Cost.** None.

**Test.** `OperationsApiTest.acceptsTheRegionOfADrainedDomain`.
