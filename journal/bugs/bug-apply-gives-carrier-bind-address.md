# `network apply` gave a carrier the parent's bind addresses

**Found by** a model-made tester, on real processes.

**Symptom.** The parent's replicas bound 0.0.0.0. Any `network apply` wrote that into the boundary files, the carrier's own command took it for a move, and the carrier was unreachable after its restart.

**Cause.** Boundary files, and the configurations of new domains, took the parent's addresses from `listen`.

**Fix.** A child gets the host that the replica's peers dial, if `listen` is a wildcard or its boundary file has that address already.
Keeping any address of the file would be wrong: 0.3.0 and earlier moved a replica without rewriting it.

**Cost.** None. A new domain still gets a `listen` address that is no wildcard, which its operator must edit behind a NAT.

**Test.** `BoundaryAddressTest`.
