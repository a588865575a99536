# Contracts for each port pair

**Problem.** The parent believed any cost above the speed of light, and any cost at all without coordinates. In `ContractTest`, a domain
with 4 ms inside took the flow from one with 2 ms, as a child of the parent, inside a region, and as a lying region.

| Option | Result |
| --- | --- |
| Keep a child's first advertisement as its floor | Not built. A domain that starts with a cut link would keep that floor, and a liar chooses its own. |
| Reject a cost below the floor, and quarantine | Not built. `network apply` reaches the parent and a domain at different times, and a carrier may improve its interior first. |
| Compute a contract from the inventory, and raise claims to it | Chosen. All 10 cases of `ContractTest` fail without it and pass with it. |

- A contract is indexed by link ID, so renumbering leaves it alone and a carrier's file needs no numbers.
- A region's contract is composed from its domains' contracts, so an external carrier needs no special case.
- The ceiling is that of the widest path, and applies to one leg. A ceiling on the sum (the maximum flow) was not built: the parent counts the old and the new path
  of a moving flow while the domain credits one against the other, so it would reject honest answers. A liar can still accept more small flows than its interior carries.

**Wrong guess.** Tests of the latency audit used a false advertisement to make a route slow, which no longer works. They now slow the wire. One of them then failed
for another reason: a single late marker among the first samples ended the audit, since the lower quartile of two samples is their minimum. The early exit now uses the median.
