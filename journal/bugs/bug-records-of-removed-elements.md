# Stored records outlived the elements that they named

**Found by** a model-made tester, on real processes with Open vSwitch.

**Symptom.** After `network apply` removed a link, a dead switch or an SRLG, the parent or a domain threw at every start. A new link took over a
removed one's pinned flow, and a new domain a removed one's quarantine.

**Cause.** The check before a change looked only at the records of working paths, and the highest number was issued again once its element had gone.

**Fix.** An inventory records its next numbers, so none is issued twice. A controller that starts with another inventory than the last one first
logs the removal of what that inventory lacks. This also opens a store that 0.3.0 damaged, and a backup that is older than the network.

| Record | A change is refused | Otherwise |
| --- | --- | --- |
| A flow's endpoints, live and offered paths; activated plan entries; inherited routes | yes | removed, after a restore |
| Broken and pinned paths | no | removed |
| A path's shared SRLGs | yes, for a link in use | unknown ones are removed |
| Trust and session records of a child | no | kept, unless 0.3.0 freed the number |
| Legs, hops and ingresses | yes | removed, after a restore |
| Fences, unread switches, pending removals, pinned legs, link findings | no | removed |
| Drains, quarantines on their way to a region | if a drained element passes to another group | kept: they name IDs |
| Flow histories | no | kept: a removed link shows as `#number` |

A flow can take an element into use between the check and a group's step. The command then changes the earlier groups back.

**Rejected design.** Refusing the change for every record. The fence of a dead switch never ends, so that switch could never be removed.

**Cost.** Inventories have new fields. The first controller after a change or an upgrade reads its flows twice. Removing an SRLG from a link in use
is now refused, as the manual said. A number that 0.3.0 freed can be issued once more; its records are gone by then, except in flow histories.

**Tests.** `NetworkChangeTest`; `NetworkUpdateTest.newElementsGetNewNumbers` and `refusalAfterTheCheckIsRolledBack`;
`InventoryUpdateTest.removalOfAnSrlgIsDisruptive`.
