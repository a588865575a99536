package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The health that a restarted parent shows. */
class RestoredHealthTest {
    private static final Map<String, String> REGION_IDS = Map.of("a", "west", "b", "west", "d", "east", "e", "east");

    @Test
    void flowIntoAbsentDomainStaysUnknown() {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        killGroup(fixture, "e", 60_000);

        assertThat(collectLevelsAcrossRestart(fixture, flow, Network.PARENT_GROUP))
                .containsExactly(Level.UNKNOWN);
    }

    @Test
    void flowFromAbsentDomainStaysUnknown() {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        killGroup(fixture, "a", 60_000);

        assertThat(collectLevelsAcrossRestart(fixture, flow, Network.PARENT_GROUP))
                .containsExactly(Level.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"e, east", "a, west", "d e, east"})
    void flowOfAbsentDomainStaysUnknownAfterARestartOfItsRegion(String domainIds, String regionId) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, REGION_IDS, "200 a b d e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        List.of(domainIds.split(" ", -1)).forEach(id -> killGroup(fixture, id, 60_000));

        assertThat(collectLevelsAcrossRestart(fixture, flow, regionId)).containsExactly(Level.UNKNOWN);
    }

    /** The domain returns after the region's Hello. */
    @Test
    void downAccessPortIsNotOkAfterARestartOfItsRegion() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, REGION_IDS, "200 a b d e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.fabric.setAccessPortUp(flow.getDestination(), false);
        fixture.scheduler.schedule(5_000 * MS, () -> List.of("d", "e").forEach(id -> killGroup(fixture, id, 4_000)));

        assertThat(collectLevelsAcrossRestart(fixture, flow, "east")).containsOnly(Level.DOWN, Level.UNKNOWN);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.DOWN);
    }

    @Test
    void flowWithTheMatchOfAPendingDeleteIsUnknown() {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec deleted = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        killGroup(fixture, "a", 30_000);
        fixture.deleteFlow(deleted, 1_000);
        FlowSpec flow = fixture.putFlow(deleted.toBuilder().setId("successor"), 0);
        FlowSpec unrelated = fixture.putFlow(fixture.createFlow("a", "e"), 0);

        assertThat(collectLevelsAcrossRestart(fixture, flow, Network.PARENT_GROUP))
                .containsExactly(Level.UNKNOWN);
        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(unrelated).hasHealth()).isFalse();

        fixture.runForMs(20_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    @Test
    void downFlowBecomesUnknownIfNoChildReports() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        fixture.fabric.setAccessPortUp(flow.getDestination(), false);
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.DOWN);

        List.of(Network.PARENT_GROUP, "a", "b")
                .forEach(id -> killGroup(fixture, id, id.equals(Network.PARENT_GROUP) ? 1_000 : 60_000));
        fixture.runForMs(20_000);

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.UNKNOWN);
    }

    @Test
    void flowOnASlowBoundaryLinkStaysDegradedUntilItsRepair() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = putSlowFlow(fixture);

        Set<Level> levels = collectLevelsAcrossRestart(fixture, flow, Network.PARENT_GROUP);
        fixture.runForMs(10_000);
        assertThat(levels).containsExactly(Level.DEGRADED);

        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 0);
        fixture.runForMs(20_000);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    @Test
    void latencyThatEndsDuringARestartExpires() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = putSlowFlow(fixture);

        killGroup(fixture, Network.PARENT_GROUP, 1_000);
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 0);
        fixture.runForMs(70_000);

        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    /** Ruling a loss out takes 512 packets, or 10 s, and as many again for each that the reads leave uncertain. */
    @ParameterizedTest
    @CsvSource({"LATENCY_EXCEEDED, a-b", "LATENCY_EXCEEDED, a", "PACKET_LOSS, a-b", "PACKET_LOSS, b"})
    void flowThatIsRepairedDuringARestartIsOkOnceItIsMeasured(Cause cause, String linkName) {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec flow = fixture.startFlow("a", "e");
        Wire wire = fixture.getWire(linkName);
        impairWire(fixture, wire, cause, 0.05);
        fixture.runForMs(40_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == cause);

        // A domain holds its own finding for 60 s after the repair.
        long outageMs = linkName.contains("-") ? 1_000 : 90_000;
        killGroup(fixture, Network.PARENT_GROUP, outageMs);
        fixture.fabric.setExtraLatency(wire, 0);
        fixture.dropPackets(false, unused -> false);
        fixture.runForMs(outageMs + (cause == Cause.PACKET_LOSS ? 40_000 : 20_000));

        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"LATENCY_EXCEEDED, false", "LATENCY_EXCEEDED, true", "PACKET_LOSS, false", "PACKET_LOSS, true"})
    void flowThatIsNotRepairedStaysDegraded(Cause cause, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, hasRegions ? REGION_IDS : Map.of(), "200 a b d e");
        FlowSpec flow = fixture.startFlow("a", "e");
        impairWire(fixture, fixture.getWire("b-d"), cause, 0.05);
        fixture.runForMs(40_000);

        Set<Level> levels = collectLevelsAcrossRestart(fixture, flow, Network.PARENT_GROUP);
        fixture.runForMs(70_000);

        assertThat(levels).containsExactly(Level.DEGRADED);
    }

    @ParameterizedTest
    @EnumSource(names = {"LATENCY_EXCEEDED", "PACKET_LOSS"})
    void flowWithAnImpairedStandbyStaysDegraded(Cause cause) {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource("host-a1")
                        .setDestination("host-e0")
                        .addDiversity(Diversity.LINK),
                1_000);
        impairWire(fixture, fixture.getWire("a-c"), cause, 0.3);
        fixture.measureMsUntil(() -> fixture.getRecord(flow).hasHealth());
        fixture.measureMsUntil(() -> fixture.getRecord(flow).hasHealth());
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.STANDBY_FAILED);

        Set<Level> levels = collectLevelsAcrossRestart(fixture, flow, Network.PARENT_GROUP);
        fixture.runForMs(70_000);
        assertThat(levels).containsExactly(Level.DEGRADED);
    }

    @Test
    void slowFlowThatWasUnknownAtARestartIsNeverOk() {
        assertThat(collectLevelsAfterAbsenceOfDestination(true)).doesNotContain(Level.OK);
    }

    @Test
    void slowFlowThatWasUnknownIsNeverOkWithoutARestart() {
        assertThat(collectLevelsAfterAbsenceOfDestination(false)).containsOnly(Level.UNKNOWN, Level.DEGRADED);
    }

    private static Set<Level> collectLevelsAfterAbsenceOfDestination(boolean restartsParent) {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = putSlowFlow(fixture);
        killGroup(fixture, "b", 20_000);
        fixture.runForMs(15_000);
        checkState(fixture.getRecord(flow).getHealth().getLevel() == Level.UNKNOWN);

        Set<Level> levels = EnumSet.noneOf(Level.class);
        fixture.repeatTask(
                20, () -> levels.add(fixture.getRecord(flow).getHealth().getLevel()));
        if (restartsParent) {
            killGroup(fixture, Network.PARENT_GROUP, 1_000);
        }
        fixture.runForMs(70_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.LATENCY_EXCEEDED);
        return levels;
    }

    @Test
    void lossyFlowThatIsIdleAfterARestartIsNeverOk() {
        checkState(collectLevelsOfIdleLossyFlow(false).equals(Set.of(Level.DEGRADED)));

        assertThat(collectLevelsOfIdleLossyFlow(true)).doesNotContain(Level.OK);
    }

    @Test
    void lossOfAnIdleFlowThatEndsDuringARestartExpires() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        impairWire(fixture, fixture.getWire("a-b"), Cause.PACKET_LOSS, 0.3);
        sendTraffic(fixture, flow, 20_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.PACKET_LOSS);

        killGroup(fixture, Network.PARENT_GROUP, 1_000);
        fixture.dropPackets(false, unused -> false);
        fixture.runForMs(610_000);

        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    /** Probes pass, so the loss cannot be measured during the 80 s in which the flow sends nothing. */
    private static Set<Level> collectLevelsOfIdleLossyFlow(boolean restartsParent) {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        Wire lossyWire = fixture.getWire("a-b");
        fixture.dropPackets(true, wire -> wire.equals(lossyWire) && fixture.scheduler.drawChance(0.3));
        sendTraffic(fixture, flow, 20_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.PACKET_LOSS);

        Set<Level> levels = EnumSet.noneOf(Level.class);
        fixture.repeatTask(
                20, () -> levels.add(fixture.getRecord(flow).getHealth().getLevel()));
        if (restartsParent) {
            killGroup(fixture, Network.PARENT_GROUP, 1_000);
        }
        fixture.runForMs(80_000);
        sendTraffic(fixture, flow, 20_000);
        checkState(fixture.getRecord(flow).getHealth().getCause() == Cause.PACKET_LOSS);
        return levels;
    }

    private static void sendTraffic(ChainFixture fixture, FlowSpec flow, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs += 20) {
            fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {});
            fixture.runForMs(20);
        }
    }

    private static void impairWire(ChainFixture fixture, Wire wire, Cause cause, double lossRate) {
        if (cause == Cause.PACKET_LOSS) {
            fixture.dropPackets(false, other -> other.equals(wire) && fixture.scheduler.drawChance(lossRate));
        } else {
            fixture.fabric.setExtraLatency(wire, 100 * MS);
        }
    }

    private static FlowSpec putSlowFlow(ChainFixture fixture) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 100 * MS);
        fixture.runForMs(20_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.DEGRADED);
        return flow;
    }

    private static void killGroup(ChainFixture fixture, String groupId, long durationMs) {
        fixture.cluster.getGroup(groupId).injectFault(Group.Fault.KILL, durationMs * MS, true);
    }

    /** Restarts the group after 5 s, and returns the flow's levels from then on. */
    private static Set<Level> collectLevelsAcrossRestart(ChainFixture fixture, FlowSpec flow, String groupId) {
        fixture.runForMs(5_000);
        Set<Level> levels = EnumSet.noneOf(Level.class);
        fixture.repeatTask(
                20, () -> levels.add(fixture.getRecord(flow).getHealth().getLevel()));
        killGroup(fixture, groupId, 1_000);
        fixture.runForMs(10_000);
        return levels;
    }
}
