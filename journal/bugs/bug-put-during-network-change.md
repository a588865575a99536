# A put during `network apply` left the network half applied

**Found by** a model-made tester, on real processes.

**Symptom.** A change gave an unused endpoint another address, and a put from it arrived between the parent's step and the domain's. The domain refused its step, the parent refused the rollback, and every repeat was refused.
The flow showed `ok`, and delivered nothing.

**Cause.** A Welcome listed only the numbers of a child's endpoints, so a child installed flows for an endpoint that its parent knew differently.

**Fix.** The Welcome also has a hash of each endpoint's addresses, and shows which endpoints share a port. For the session, a child advertises no endpoint that differs, and ignores a new flow that names one.
Such a flow is refused and stored only in the groups that have the change, so the others can still take their steps. It is installed after the last one. The same rule covers a carrier whose change comes hours later, and two cases that reading showed:

- A destination has moved to another domain, and the source's domain still has it. That domain stored the flow, and refused to lose the endpoint.
- An endpoint leaves a shared port. The parent accepted a stream that overlaps another on the port that the domain still has.

**Rejected.** The command could remove the endpoint from the domain first, and add it last. That binds no carrier, and a put after the first step blocks the parent's.

**Cost.** A Welcome has about 15 more bytes for each endpoint (computed). A carrier whose file gives an endpoint other addresses than the utility's gets no new path for it, and logs a warning.

**Tests.** `EndpointChangeTest.flowsWaitUntilAllGroupsHaveTheNewAddress` and `flowWaitsUntilItsSourceDomainHasLostItsDestination`; `EndpointFilterTest`.
