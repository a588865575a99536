# One deadline for flows that need the late domain

## Problem

In the lab, on 8 cores, a fiber cut of 500 flows beside a carrier with `port_flap` or `stall` had a reroute p99 of 7 to 14 s, and ended with
pending flows. Flows that could avoid the carrier were quick. A trace of the same network in the simulator showed the others: the search
without the last resort failed, the next admitted it, and the flow waited again until two deadlines, or four flaps, had excluded it.

## Options

Reroute p99 in the simulator, in ms, for flows with no endpoint in the liar. Each cell has one figure for each of two carriers.

| Design | `stall` | `false_ack` | `port_flap` |
| --- | --- | --- | --- |
| Exclude after two deadlines | 2,580, 2,520 | 2,920, 3,080 | 3,280, 3,300 |
| Publish the refusal after one deadline, and let the update go on | 1,420, 2,460 | 3,060, 2,100 | 1,800, 1,820 |
| Refuse after one deadline, and stay out of the domain for 1 s | 1,360, 1,280 | 2,580, 1,560 | 1,780, 1,820 |
| The same; of two suspects, first avoid the one in more failures; no backoff after a long wait | not run | 2,580, 1,620 | 1,720, 1,660 |

The second design lost because its updates held capacity that other flows could have used. It was not kept in a commit.

A flap implicates both ends of the link. A flow that can avoid only the honest end tries that, and so spends a second wait. Refusing it at once
would be wrong whenever the other end is the liar.

## What else the sweep found

- A flow that ends in the liar started a new update as soon as the last one failed, and so held its capacity all the time. It now pauses for one deadline.
- The limit over all rounds kept a negotiation through a slow, honest domain from ever finishing. A refused flow that needs the domain now has a limit only for each round.
- Flows stayed refused for 10 s after the release of a forging region. The first guess was that limit, and the second the dry run before each
  retry; after both changes, 172 flows of a slow simulation were still refused. The forger had reported failures of labels that were not issued yet, and domains
  remembered them for 10 s, so new routes passed their probes and failed at the commit. Such claims now end with the session.
- A region with `false_ack` concluded that all its domains were blackholes, and kept them excluded after its release: 488 false refusals.
- A region with `churn` queued 15 s of messages for signing, and so did not see that its session had ended: 976 false refusals.
