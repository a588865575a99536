# Switch capacity

One rejected entry made a switch unavailable: the request stayed `pending`, and the next cut left other flows without a path. Meter IDs were
allocated next-fit from 1,024 and logged, so they passed 66,000 however few were in use. 18 of the 19 cases of `SwitchCapacityTest` failed.

## Meter IDs

The domain allocated an ID before it knew the switch's range, even for a refused flow. Bounding that pool would have left logged IDs outside a
replaced switch's range. The driver now allocates the lowest free ID and adopts those that it reads, so nothing is logged. Changes are ordered by
barriers, so an ID is safe to reuse in the next commit. A counter reply can still describe the previous owner; serial numbers filter that.

## Finding the limit

| Option | Why not alone |
| --- | --- |
| Declared sizes | Tables share memory, and an operator can resize one at any time. |
| Errors | Nothing says when there is room again. Retrying the flow makes it alternate between `refused` and `pending`. |
| **Both, and 8 test rules a second while almost full** | Chosen. |

Table features were first read in the handshake. Open vSwitch 3.1 answers with 1.24 MB in 8.5 ms, on the thread that forwards. For 50 bridges
that is 425 ms at each restart of a controller, more than BFD allows. The request now goes with the leader's first audit, which is paced.

## Found on the way

- A new leader wrote segments before the fixed entries, so a small table made the switch unavailable. `OvsDifferentialIT` found it.
- A fence was an additional entry, which a full table would reject. It now replaces the port's entries.
- A cut frees its flows' entries, and a refused flow could take them. A flow therefore keeps its claim.
- Only the parent knows whether a flow will share a hop. A flow gets one attempt on a leg that has a hop, and is denied if the switch then rejects one.
- A search avoids a full switch by treating an outgoing link as full, which can [exclude a leg that fits](bugs/bug-full-label-table-refusal.md).
