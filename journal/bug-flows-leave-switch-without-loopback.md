# Healthy flows left a disconnected switch that never had the loopback entry

**Found by** a model-made tester, on Open vSwitch. It was a regression of the [loopback tokens](bug-disconnected-switch-shows-ok.md).

**Symptom.** A transit switch was disconnected during an upgrade from 0.3.0, and forwarded every packet. Three flows moved to longer paths. So did flows after a failover,
if the switch's full label table had rejected the entry.

**Cause.** A leader assumed that a switch had the entry unless that leader had seen its rejection.

**Fix.** A leader checks only the switches that have confirmed the entry to it.

**Failed attempt.** Logging that set also covered a new leader, but the extra write shifted every simulated schedule. At a8659207, which has it, these fail and are not traced:
the set-up of two `LiarRecoveryTest` cases, and seed 16 with four tiers (a flow that could avoid the liars is refused for 30 s). That seed probably shows a fault that is still there.
`RegionAvoidanceTest.flowLeavesAndEntersTheRegionOfItsDestination` passed there, so its fault depends on the schedule.

**Cost.** A switch that has been disconnected since before a failover keeps its flows, as `unknown`, even if it loses its tables.

**Not reproduced.** By reading, a restarted switch gets the entry before its segments. If it had rejected the entry, the entry can then take an installed segment's capacity.

**Tests.** In `InteriorVerificationTest`: `flowsStayOnADisconnectedSwitchWithoutALoopbackEntry`, and `newLeaderMovesFlowsOffADisconnectedSwitchWithoutTables`, which is expected to fail.
