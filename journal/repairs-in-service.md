# Repairs in service

`network apply` refused a new datapath ID, SRLG or latency while a flow used the element. A switch that had flows' endpoints could not be
drained, so its replacement needed the deletion of those flows.

| Change | Choice |
| --- | --- |
| Datapath ID | It identifies a connection and no rule, so the new switch is synchronized like one that has restarted. Taking another switch's ID stays refused, since that switch would get the wrong rules. |
| Latency, SRLGs | The controllers are rebuilt as for any change. Legs are inspected again, and a flow that breaks its rules moves, make before break. A domain checks the flows that it placed itself. |

An inspection first only raised what a path had recorded, for fear that a liar could clear its own record. But a liar could have claimed the lower
value at the start, and the contract's floor bounds both. The real obstacle was that an absent child's leg counts as empty. Replies now say that they are
complete, and only then replace the record. A path that was found invalid stays invalid.

## Switchover

| Option | Result |
| --- | --- |
| Store a preferred path in the request | A new revision places the flow again, and the preference would outlive the paths. |
| Exchange the two paths' roles at the ingress | Chosen. It is the step that follows a cut, but keeps the old path as the standby. |

The request is not stored, so the gateway answers only when the ingress switch has confirmed the change, or with 503 after 5 s.
