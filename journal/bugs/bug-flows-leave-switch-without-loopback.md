# Healthy flows left a disconnected switch that never had the loopback entry

**Found by** a model-made tester, on Open vSwitch. It was a regression of the [loopback tokens](bug-disconnected-switch-shows-ok.md).

**Symptom.** A transit switch was disconnected during an upgrade from 0.3.0, and forwarded every packet. Three flows moved to longer paths. So did flows after a failover,
if the switch's full label table had rejected the entry.

**Cause.** A leader assumed that a switch had the entry unless that leader had seen its rejection.

**Fix.** The domain logs which switches have confirmed the entry, and a leader checks only those. A domain without legs adds the records to its next append, so a first start has no extra commit.

**Earlier attempts.** A set in the leader's memory left the flows on a switch that was disconnected since before a failover. A separate append at each start
shifted every simulated schedule. At a8659207, which has it, these fail:
the set-up of two `LiarRecoveryTest` cases, and seed 16 with four tiers (a flow that could avoid the liars is refused for 30 s). Both are [traced](bug-nested-region-timeout.md).
`RegionAvoidanceTest.flowLeavesAndEntersTheRegionOfItsDestination` passed there, so its fault depends on the schedule.

**Cost.** One record for each switch, in a new table. A switch that never confirmed the entry keeps its flows, as `unknown`, even if it loses its tables.

**Tests.** In `InteriorVerificationTest`: `flowsStayOnADisconnectedSwitchWithoutALoopbackEntry` and `newLeaderMovesFlowsOffADisconnectedSwitchWithoutTables`.

**[Fixed later](../evidence-inside-a-domain.md):** `InteriorVerificationTest.flowsLeaveADisconnectedSwitchThatHasLostOnlyItsSegments`, `InteriorVerificationTest.flowsLeaveADisconnectedSwitchWithoutTablesThatRejectedItsLoopbackEntry`.
In both, three flows still lost every packet after 60 s.

## Optional rules displaced a full switch's flows at its restart

**Found by** reading, and reproduced with the software switch.

**Cause.** A synchronization wrote the rules in the order of their creation. So an empty switch got the loopback entry, the samples and their meters first, although it had
rejected them before, and then rejected an installed segment or hop.

**Fix.** The rules without which flows still forward are written last, and get their meter IDs last.

**Cost.** A switch whose tables have shrunk loses its queue entries and counters before any flow.

**Tests.** In `TableCapacityTest`: `optionalEntriesDisplaceNoSegmentAfterRestart` and `optionalMetersDisplaceNoHopAfterRestart`.
