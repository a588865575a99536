# Diversity groups: connect first, on a provisional path

## Problem

Six pinned tests had one cause: a member got a path only once it was known to be disjoint, and exceptions to that lived in the leader's memory.

| Case | Result in 0.4.0 |
| --- | --- |
| Another member's source is absent after a restore | A new or pinned member had no path. |
| The same, and a failover during a repair | The set of unverified members was lost, and both showed `installed` in one SRLG. |
| A liar names a false SRLG on one member's leg | Another member, which avoids the liar, was disconnected. |
| A pinned path returns beside a path that 0.3.0 recorded as its neighbour | It avoided nothing of that path, and took its link. |
| A released region had ignored `domain` diversity | No inspection compared domains. |

## Decision

A path that cannot be shown to be disjoint has the validity `PROVISIONAL` from its creation, so the mark is in the same log record as its offer. Everything else
follows from the rules for invalid paths: the flow forwards, is `refused`, and is searched again when the group changes. A pinned flow negotiates a provisional path again as if it had lost it,
which confirms it or leaves it `refused`. This deleted the set of unverified members and the second invalidation after a repair.

A returning pinned path now may share switches with its recorded neighbours, and nothing else. Inspections carry `domain_disjoint`.

## Options

| Option | Why not |
| --- | --- |
| Connect every member, also on another's link, as a model-made study proposed | No liar or absent domain causes that case. Two members on one link fail together, which is what the group is meant to prevent, and an existing regression check forbids it. |
| Ignore only SRLGs that the inventory does not confirm | Tried in 0.4.0 and undone: a carrier's contract is often out of date. See [that attempt, and the later fix](bugs/bug-false-shared-srlg.md). |
| Reuse `NONCOMPLIANT` for the mark | A pinned path that is too slow would then be negotiated again every second, and show `installed` each time. |
| Derive each member's state after every inspection | It needs the leg queries of up to 16 paths against each other, and still a logged mark for a failover. Not built. |

## Cost and limits

An honest SRLG is the same message as a false one, so a member now also forwards through a duct that it really shares, where it used to stay disconnected. It shows `refused`, `no_diverse_path`.
The simulator's check therefore permits a shared SRLG while one of the two paths has only been shown as provisional. A pinned member does not ignore SRLGs, since it could never leave that path.

The first version asked `isDisconnected`, which is false for a flow that has never had a path, so the liar's victim stayed without one.
