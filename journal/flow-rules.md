# Bidirectional flows and diversity groups

## Problem

Both rules relate paths that the update protocol treats as independent: two directions with two ingress switches, and
separate flows with any endpoints. They must keep every invariant, and cost other flows nothing but a null check.

## Diversity groups

The parent routes every member, also a local one, because only it sees all their paths. A group has one update at a time,
and that update avoids every path that the other members have **or were offered**. An ingress may or may not have adopted
an offer, so both count until it answers. Disjointness therefore holds at every instant, and no member moves for another.

| Option | Why not |
| --- | --- |
| Search all members together | It would have to move healthy members to gain anything, and extends an NP-hard pair search to 16 paths. |
| Search concurrently, and check at the commit | Members that a cut hits together would choose the same shortest path, and all but one would start again. |
| Wait for each member's ingress before the next update | One unreachable source domain would block the whole group. |

- The paths that a flow had before it joined are not avoided (`group_revision`). Otherwise flows that join together
  would have to avoid each other's old paths, and a path that a domain placed has no known shared SRLGs.
- A refused member waits for a change in topology, which another member's move is not. So the group remembers the paths
  that searches avoided, and retries its members when one is released.
- A member may share only its *own* end switches. Exempting all members' end switches would not depend on the order of
  placement, but would route main B through main A's source switch when that is shorter.

## Bidirectional flows

One negotiation holds both directions. Each domain reverses the legs that it finds and returns their IDs, so the reverse
route needs no second search. The reverse direction is a `Flow` with its own key, epoch and paths, so the commit, the
status, the synchronization and the domain need almost no new code. Its record is nested in its owner's, which makes the
two offers one log entry and keeps it out of the change feed. A path has one version in both directions.

A reverse flow that follows the forward one in a second update was the alternative. The forward traffic would then move
before the reverse route has capacity or a verified probe.

- **Two ingresses cannot commit atomically.** If their paths differ and they have one in common, the parent takes the
  other path from the ingress that has it. That needs no search, so it also works when no new pair exists. If they have
  none in common, the next update replaces all paths. The flow is not `installed` meanwhile.
- **Credits are per direction.** A new path may cross a link the other way than the old one. If the forward direction
  could use the reverse direction's reservation there, the link would carry both until the second ingress moves.
- **Replies match by source port**, two priorities below the other entries, because OpenFlow leaves overlapping entries
  of equal priority undefined. The flag took one bit of the entry key: a switch now has at most 4,096 endpoints.

## Checks

A quarter of the simulator's random flows are bidirectional and a quarter are grouped. Seeds 1 to 10,000 pass. The routing
module's `FlowRulesTest` agreed with exhaustive search on 5,000 networks of 16 flows. Each row below removes one
mechanism and runs seeds 1 to 1,000.

| Removed | Seeds that fail | Invariant |
| --- | ---: | --- |
| One update per group | 394 | `GROUP_DIVERSITY` |
| Avoiding offered paths | 370 | `GROUP_DIVERSITY` |
| The domain's test of the reverse capacity | 168 | `NO_OVERLOAD` |
| The retry after a released path | 8 | `COMPLETENESS` |
| Aligning the directions | 2 | `CO_ROUTING` |

## Faults found

- **A credit for a withdrawn path** (1 seed in 10,000). A domain had withdrawn a first leg, but its ingress switch had not
  confirmed that, so the parent still listed it as a credit. Another flow used the same leg, so the ID was known, and a
  link was overbooked. One-way flows had the same fault. A domain now credits first legs from its own record only.
- **No backoff** (in the trace of the same seed). One ingress rejected each offer, and the other's acceptance cancelled
  the retry timer, so the flow was renegotiated every 50 ms. The backoff now starts when both have answered.
- **A leaked hold** (by reading). A dry run released only the forward hold.

## Limits

- A domain on one member's path can claim shared SRLGs that it does not have, and so get other members refused.
- A member with an unresponsive end domain delays the others' updates by up to one timeout (3 s) for each attempt.
- The lab's traffic and judge know neither rule, and neither was measured at scale or run on Open vSwitch.
