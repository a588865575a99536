# A new leader forgot the flow limit of an absent child

**Found by** a model tester, on real processes.

**Symptom.** A domain with an 80 MiB heap, and so a limit of 6,602 flows, was stopped, and the parent's replicas were restarted in turn.
`/v1/limits` then showed 62,805 for the domain, and an import of 45,000 flows was acknowledged. When the domain returned, two of its
replicas exited with `OutOfMemoryError`.

**Cause.** A child's heap came only from its Hello, and the limits of a region's domains only from its reports. Neither was stored, so a
new leader of the top group or of a region assumed the unit's heap for an absent child, and no limit for the domains of an absent region.

**Fix.** `ChildRecord` stores both. The heap is written with the session's first record. A region's limits are written when they change, at most
once a second after a burst of eight, and only for its own domains and endpoints, so a lying region cannot flood the log.

**Cost.** Two new fields of a stored record. Records without them read as before.

**Tests.** `HeapLimitTest.newLeaderKeepsTheLimitOfAnAbsentChild` and `raisedHeapReplacesTheStoredLimit`.

## A child without a record

The API cannot know the heap of a child that has never connected, or that returns with a smaller one, so it can still accept too many flows.
`SourceFlowLimits` now installs only as many as the reported heap holds. The others are refused as `no_capacity`, and tried again every 5 to 8 s.

**Test.** `HeapLimitTest.sourceGetsNoMoreFlowsThanTheHeapThatItReportsLater`. In one run on real processes, a domain that returned with 80 MiB took 6,602 of 45,000 flows, and stayed up.
