# Stored requests that no longer fit the network

Only a put was checked against the inventory. `network apply` and a restore could pair a stored request with another inventory, and
the result was [a stream at the wrong station](bugs/bug-moved-lan-takes-other-stream.md), [frames at the wrong port](bugs/bug-restore-revives-moved-prefix.md), or
[a dropped request](bugs/bug-restored-stream-stays-pending.md). `EndpointRules` and the match index now judge a put, an apply, and every start of the top group's controller.

## What becomes of a request that fails

| Option | Result |
| --- | --- |
| Drop it | Loses an acknowledged request, and leaves a stream with a receiver that has no record. |
| Refuse the flow in place | It keeps its key and its match, so every step that adopts, repairs or plans would need an exception. It also needs endpoints that may not exist. |
| Clear its paths in the store | It would show `down`, and its delete `deleted`, while an absent source still forwards it. Used only if an endpoint has left, since no switch can have the flow then. |
| Delete it, and keep the request in a flow that no child knows | Chosen. The removal is an ordinary delete of a predecessor, with `removal_unconfirmed` until the source confirms it. |

Such a flow stays refused until a put. A retry after the next change of the network would install a flow that was deleted after the backup, at a time when nobody is looking at the restore.

## Which of two overlapping streams stays

The earlier key alone is the wrong choice: after a restore, the earlier stream may be the one that was deleted to make room. So the choice waits for
the source's Hello, and prefers the stream that has paths.

## Receivers on one port

Multicast is delivered with its receiver's VLAN, so two receivers on one port get duplicates only within one VLAN. The parent's inventory got `vlan_group` for that, and not the VLAN itself:
an inventory of an earlier release then reads as "no shared VLAN", and refuses no valid stream before `bulkhead upgrade` has rewritten it.

## Between the steps of a change

The parent judges puts by ports that the domain does not have yet. The domain [ignores a new stream](bugs/bug-put-during-network-change.md) from a port that only it knows to be shared.
Two receivers on such a port get duplicates until the change is complete.
