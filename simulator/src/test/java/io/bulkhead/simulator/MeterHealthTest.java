package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each host sends 51.2 kbit/s. */
class MeterHealthTest {
    private static final String CHAIN = "200 a b e";
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "west", "e", "east");

    private static FlowSpec startFlow(ChainFixture fixture, String destination, int bandwidthKbps, int durationMs) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destination).setBandwidthKbps(bandwidthKbps), 500);
        for (int timeMs = 0; timeMs < durationMs; timeMs += 10) {
            fixture.scheduler.schedule(
                    timeMs * ChainFixture.MS,
                    () -> fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {}));
        }
        return flow;
    }

    private static Cause getCause(ChainFixture fixture, FlowSpec flow) {
        return fixture.getRecord(flow).getHealth().getCause();
    }

    @ParameterizedTest
    @CsvSource({"a,false", "e,false", "a,true", "b,true", "e,true"})
    void flowIsDegradedWhileItsMeterDropsPackets(String destination, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, hasRegions ? REGIONS : Map.of(), CHAIN);
        FlowSpec conforming = startFlow(fixture, destination, 52, 20_000);
        FlowSpec metered = startFlow(fixture, destination, 46, 20_000);
        List<PathRecord> paths = fixture.getRecord(metered).getPathsList();

        fixture.runForMs(15_000);
        assertThat(fixture.getRecord(metered).getHealth().getLevel()).isEqualTo(Level.DEGRADED);
        assertThat(getCause(fixture, metered)).isEqualTo(Cause.METER_EXCEEDED);
        assertThat(getCause(fixture, conforming)).isEqualTo(Cause.NONE);

        fixture.runForMs(70_000);
        assertThat(getCause(fixture, metered)).isEqualTo(Cause.NONE);
        assertThat(fixture.getRecord(metered).getPathsList()).isEqualTo(paths);
    }

    @Test
    void newLeaderReportsOnlyPresentDrops() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec ended = startFlow(fixture, "e", 46, 15_000);
        FlowSpec continuing = startFlow(fixture, "e", 46, 100_000);
        fixture.runForMs(80_000);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        fixture.runForMs(12_000);

        assertThat(getCause(fixture, ended)).isEqualTo(Cause.NONE);
        assertThat(getCause(fixture, continuing)).isEqualTo(Cause.METER_EXCEEDED);
    }

    @Test
    void failoverHidesNoMeterDrops() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 65_000);
        sendExcessBurst(fixture, flow);
        fixture.runForMs(7_000);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        fixture.runForMs(12_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.METER_EXCEEDED);
        fixture.runForMs(48_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsWithoutALeaderAreReported(boolean hasEarlierDrops) {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        if (hasEarlierDrops) {
            sendExcessBurst(fixture, flow);
        }
        fixture.runForMs(70_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        sendExcessBurst(fixture, flow);
        fixture.runForMs(12_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.METER_EXCEEDED);
    }

    @Test
    void dropsAtADisconnectedSwitchAreReported() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 5_000);
        Host ingress = fixture.fabric.getEndpointSwitch(flow.getSource()).getHost();
        ingress.setIsolated(true);
        fixture.runForMs(65_000);

        sendExcessBurst(fixture, flow);
        ingress.setIsolated(false);
        fixture.runForMs(20_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.METER_EXCEEDED);
    }

    @Test
    void lossOfDisksReportsNoOldDrops() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        sendExcessBurst(fixture, flow);
        fixture.runForMs(70_000);

        fixture.cluster.getGroup("a").loseDisks(false, 1_000 * ChainFixture.MS);
        fixture.runForMs(15_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.OK);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        fixture.runForMs(12_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(Level.OK);
    }

    @Test
    void largeBatchOfRateChangesHidesNoMeterDrops() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        fixture.fabric.getSwitches().forEach(node -> node.getTables().enableMeterCounterRestarts());
        List<FlowSpec> flows = IntStream.range(0, 100)
                .mapToObj(index -> fixture.putFlow(fixture.createFlow("a", "e"), 0))
                .toList();
        fixture.runForMs(3_000);

        flows.forEach(flow -> sendExcessBurst(fixture, flow));
        flows.forEach(flow -> fixture.putFlow(flow.toBuilder().setBandwidthKbps(110), 0));
        fixture.runForMs(7_000);

        assertThat(flows).allMatch(flow -> getCause(fixture, flow) == Cause.METER_EXCEEDED);
    }

    @Test
    void batchAboveTheLimitOfReadsHidesNoMeterDrops() {
        assertThat(countHiddenDropsOfBatch(8_300)).isZero();
    }

    @Test
    void batchBelowTheLimitOfReadsHidesNoMeterDrops() {
        assertThat(countHiddenDropsOfBatch(8_000)).isZero();
    }

    /** Changes the rates of {@code flowCount} flows, of which 20 have just exceeded their meters. */
    private static long countHiddenDropsOfBatch(int flowCount) {
        ChainFixture fixture = new ChainFixture("200 a e");
        fixture.fabric.getSwitches().forEach(node -> node.getTables().enableMeterCounterRestarts());
        List<FlowSpec> flows = IntStream.range(0, flowCount)
                .mapToObj(index -> fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(50), 0))
                .toList();
        fixture.runForMs(8_000);
        checkState(flows.stream().allMatch(fixture::isForwarding));
        List<FlowSpec> meteredFlows = IntStream.range(0, 20)
                .mapToObj(index -> flows.get(index * flowCount / 20))
                .toList();

        // The source domain receives all ingress commands in one message, directly after the drops.
        ScriptedLiar.Script source = fixture.liar.getScript("a");
        List<Ingress> delayedIngresses = new ArrayList<>();
        source.commandFilter = commands -> {
            delayedIngresses.addAll(commands.getIngressesList());
            Commands.Builder changed = commands.toBuilder().clearIngresses();
            if (delayedIngresses.size() >= flowCount) {
                source.commandFilter = UnaryOperator.identity();
                meteredFlows.forEach(flow -> sendExcessBurst(fixture, flow));
                changed.addAllIngresses(delayedIngresses);
            }
            return changed.build();
        };
        flows.forEach(flow -> fixture.putFlow(flow.toBuilder().setBandwidthKbps(60), 0));
        fixture.runForMs(15_000);

        checkState(delayedIngresses.size() == flowCount && flows.stream().allMatch(fixture::isForwarding));
        return meteredFlows.stream()
                .filter(flow -> getCause(fixture, flow) != Cause.METER_EXCEEDED)
                .count();
    }

    @Test
    void newFlowInheritsNoDropsOfADeletedFlowWithItsMatch() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec deleted = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        sendExcessBurst(fixture, deleted);
        fixture.runForMs(7_000);
        assertThat(getCause(fixture, deleted)).isEqualTo(Cause.METER_EXCEEDED);
        fixture.deleteFlow(deleted, 8_000);

        FlowSpec added = fixture.putFlow(deleted.toBuilder().setId("added"), 12_000);

        assertThat(fixture.isForwarding(added)).isTrue();
        assertThat(getCause(fixture, added)).isEqualTo(Cause.NONE);
    }

    @Test
    void rateChangeHidesNoMeterDrops() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        fixture.fabric.getSwitches().forEach(node -> node.getTables().enableMeterCounterRestarts());
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);
        sendExcessBurst(fixture, flow);

        fixture.putFlow(flow.toBuilder().setBandwidthKbps(110), 7_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.METER_EXCEEDED);
        fixture.runForMs(65_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);
    }

    private static void sendExcessBurst(ChainFixture fixture, FlowSpec flow) {
        for (int index = 0; index < 500; index++) {
            fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> {});
        }
    }

    @Test
    void meterHidesNoLossOnThePath() {
        ChainFixture fixture = new ChainFixture(CHAIN);
        FlowSpec flow = startFlow(fixture, "e", 46, 30_000);
        fixture.runForMs(15_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.METER_EXCEEDED);

        int[] frameCount = {0};
        fixture.dropPackets(true, wire -> wire.equals(fixture.getWire("b-e")) && ++frameCount[0] % 10 == 0);
        fixture.runForMs(10_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.PACKET_LOSS);
    }
}
