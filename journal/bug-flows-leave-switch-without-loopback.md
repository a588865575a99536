# Healthy flows left a disconnected switch that never had the loopback entry

**Found by** a model-made tester, on Open vSwitch. It was a regression of the [loopback tokens](bug-disconnected-switch-shows-ok.md).

**Symptom.** A transit switch was disconnected during an upgrade from 0.3.0, and forwarded every packet. Three flows moved to longer paths. So did flows after a failover,
if the switch's full label table had rejected the entry.

**Cause.** A leader assumed that a switch had the entry unless that leader had seen its rejection.

**Fix.** The domain logs which switches have confirmed the entry, and checks only those.

**Cost.** A new field in `StoredLinkFindings`, and one write when the set changes. A switch that never confirmed the entry keeps its flows, as `unknown`, even if it loses its tables.

**Not reproduced.** By reading, a restarted switch gets the entry before its segments. If it had rejected the entry, the entry can then take an installed segment's capacity.

**Tests.** In `InteriorVerificationTest`: `flowsStayOnADisconnectedSwitchWithoutALoopbackEntry`, and `newLeaderMovesFlowsOffADisconnectedSwitchWithoutTables` for the logged set.
