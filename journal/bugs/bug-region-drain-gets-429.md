# A drain inside a region that does not answer gets 429

This describes release 0.4.0. [Credentials and copies](../credentials-and-copies.md) has the later fix.

**Open.** **Found by** a model-made tester, on real processes. The API specifies 503. The `detail` is true, and clients retry both.

**Cause.** `RegionDrains.mergeOutcomes` returns `OVERLOADED`, since `Outcome.Code` has no value for an absent group. A new value would change the protocol, and no fix was attempted.

**Test.** `AbsentRegionDrainTest.drainInAnAbsentRegionIsNotReportedAsOverload` is expected to fail.
