# Contradictions in the manual

A model-made review of the manual of 0.5.0 found 20 pairs of statements that contradict each other. This file says for each whether the product keeps the stronger one.
"By reading" means that nothing was run for it. "Listed" means that the [known issues](../docs/known-issues.md) have a row.

| The stronger statement | The other one | Result | Evidence |
| --- | --- | --- | --- |
| `deleted` needs the switch's confirmation. | It rests on a domain's word. | Kept with an honest source. [No design](bugs/bug-early-deleted.md) can check a lying one; `confirmed_by` names it, and a quarantined one is [not believed](bugs/bug-quarantine-keeps-delete-pending.md). | `EarlyDeleteTest` |
| A liar affects only the flows that cross it. | It delays others' packets, and gets a group member refused. | The refusal is [fixed](bugs/bug-false-shared-srlg.md). The delays of packets and of preemptions are listed. | `FalseRefusalTest` |
| An unplanned large cut takes 3.3 to 5.9 s. | It takes 4 to 12 s. | The README, the performance page and the known issues now give one figure. It is above 2 s, and listed. | By reading |
| Only a loss of signal, or proof, shuts a path without a replacement. | A release withdraws overbooked and denied paths. | Kept for every path that avoids the released domain. A path that overbooks a link cannot stay without breaking `NoOverload`, and a denied one has no reservation, on its source's own word. | `LiarRecoveryTest`, `UnknownPathTest` |
| Queues delay by at most 0.75 s or 3 s. | A neighbour adds 2 s or 4.5 s. | Kept among honest domains. The liar's bursts are listed. | `QueueAndMeterTest` |
| A further liar costs a quarter of a deadline. | It costs a whole one. | Kept: two liars that end holds delayed a reroute by 150 to 1,065 ms in six simulated cases. The test allowed two deadlines, and now allows one and a quarter. | `CombinedLieTest` |
| The parent's backlog makes no domain a last resort, and overload causes no failover. | Both happen on busy hosts. | Not kept on a starved host; listed. | `OverloadTest` |
| No repair uses a drained element. | A domain with old disks can. | Not kept until that domain [reaches its parent](bugs/bug-lost-decisions.md); listed now. Without the drain, it could only give up all its repairs. A fix needs a copy of the drains in the switches. | By reading |
| An equal put changes nothing. | It takes an orphan over. | Kept unless the flow is refused as `orphan`, `withheld` or `invalid_request`, where the put is the operator's documented decision, and the switches lack the stored request. The API's page now says so. | `FlowDescriptionTest`, `RestoredRequestsTest` |
| No packet matches two flows. | A reply can take another flow, and `allow_fragments` takes other ports' fragments. | Exactly one flow carries each packet. A fragment shows a switch no port, so it matches only the flow that allows fragments. A reply to another flow's port has the header of that flow's own packets, so no switch can tell them apart. | By reading |
| A full switch gives `no_capacity`. | A stream gets `domain_unavailable`. | [Kept](bugs/bug-stream-at-full-last-switch.md). | `SwitchCapacityTest` |
| One receiver's refusal does not touch the others. | It keeps all at the earlier rate. | [Kept](copies-at-the-ingress.md#receivers). With over three rates, only receivers that were refused themselves share one. | `StreamReceiversTest` |
| Resume after a page's `sequence`. | Resume only by an event's ID. | Kept: a page's `sequence` is an event ID. Only an event's own `sequence` is none, during a copy. | By reading |
| A restore revives no revoked token. | It does after a snapshot, or with an older backup. | Both are [fixed](bugs/bug-snapshot-revives-token.md). A gateway that had never run at the backup is listed. | `RestoredTokensIT`, `TokenTableTest` |
| Formats are stable. | `capacity_mbps` changed its meaning, and unknown keys became errors. | Broken once, by 0.5.0, with an upgrade step. Undoing that would break the files of 0.5.0. This release renames and removes no field. | `UpgradeIT` |
| A path that delivers nothing is `down`. | A leg that drops all packets is `degraded`. | [Fixed](bugs/bug-dead-leg-shows-degraded.md), unless the leg shares its end's counter with a working one, which is listed. | `LegLossTest` |
| Copies need `set_field` on `tunnel_id`. | The software switch does not list it. | Kept: it has the action, and the incomplete list is gone. | `StreamReceiversTest` |
| Priority 7 is restored first. | Urgency ranks before priority. | Kept for a flow without a path. Its standby follows the first paths of lower priorities, which the brief's 2 s require. The cases in which a lower priority takes the capacity are listed. | `StandbyRankTest` |
| A group goes on without a follower. | After a power loss, it waits for all replicas. | Kept: these are different faults. It waits only with [two faulty replicas](../docs/guarantees.md#two-faulty-replicas), which no design with this many avoids. | By reading |
| An absent domain delays no unrelated update. | After a restart, a flow that needs it holds up less urgent ones. | Kept: with such a flow of priority 7, an unrelated one took 180 ms after a simulated failover, and 185 ms without the absence. With a region it took 230 and 155 ms. | `BystanderTest` |
