# A domain's lost holds make its region's controller throw

**Found by** a model-made design review, in the simulator.

**Symptom.** A domain in a region reported each hold as lost, 1 to 2 ms after its answer. In 4 of 8 timings the region's controller threw a `ClassCastException`.
A real one then ends its term, so the domain could depose each leader.

**Cause.** `Allocator.revokeLostHold` called `onDomainAbsent` while the demand's search ran on a worker, as every pair's does in a region. `ParentRequests.dropDomain` changed that
negotiation and queued it again, so two threads had it. An earlier change gave each task its own result, which removed the exception, but not the shared negotiation.

**Fix.** The allocator notes the domain, and tells the listener when the search has ended. `resumeNegotiation` checks that none runs, which lets the simulator's one thread show the race.

The review also read that no search had a guard. A request is stored, so one exception would have stopped all four replicas of the parent, and each later generation. No such input is known.
`Search` now logs the exception, and ends that negotiation: a flow is refused with `search_limit`, and a region answers with an inconclusive rejection.

**Cost.** A domain is dropped up to one search later.

**Tests.** `LostHoldTest.regionInstallsPairsBesideADomainThatEndsHoldsDuringTheirSearch`, `SearchTest`.
