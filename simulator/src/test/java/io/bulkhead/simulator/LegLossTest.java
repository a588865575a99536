package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.softswitch.pipeline.Frame;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Switches that drop packets although their tables and their links' counters are right. */
class LegLossTest {
    private static final int LABELLED_PORT_OFFSET = 40;
    private static final int BOTTOM_OF_STACK_OFFSET = 16;

    /** Replaces one data packet in {@code packetCount} by a frame that the next switch counts and then drops. */
    private static void dropInsideNextSwitch(ChainFixture fixture, String link, int packetCount) {
        AtomicInteger sentCount = new AtomicInteger();
        dropInsideNextSwitch(fixture, link, frame -> sentCount.incrementAndGet() % packetCount == 0);
    }

    private static void dropInsideNextSwitch(ChainFixture fixture, String link, Predicate<Frame> isSelected) {
        Wire lossy = fixture.getWire(link);
        fixture.fabric.setFrameFilter((wire, frame) -> {
            boolean isDropped = wire.equals(lossy) && !ChainFixture.isProbe(frame) && isSelected.test(frame);
            if (isDropped) {
                fixture.fabric.injectFrame(wire, new byte[frame.getLength()]);
            }
            return !isDropped;
        });
    }

    private static Cause getCause(ChainFixture fixture, FlowSpec flow) {
        return fixture.getRecord(flow).getHealth().getCause();
    }

    private static List<String> listAlarmKinds(ChainFixture fixture) {
        return Objects.requireNonNull(fixture.cluster.getOperator().findOverview()).getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }

    @Test
    void unprovenLossAtOnePortDegradesNoFlowToAnotherPort() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("a", 1), "200 a e");
        FlowSpec flow = fixture.startFlow("a", "a");
        FlowSpec other =
                fixture.putFlow(fixture.createFlow("a", "a").setDestination(NetworkBuilder.getEndpointId("a", 2)), 300);
        fixture.startTraffic(other);
        AtomicInteger sentCount = new AtomicInteger();

        dropInsideNextSwitch(
                fixture,
                "a",
                frame -> ByteBuffer.wrap(frame.toByteArray()).getShort(LABELLED_PORT_OFFSET) == flow.getPort()
                        && sentCount.incrementAndGet() % 50 == 0);
        fixture.runForMs(120_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.FRAMES_DROPPED);
        assertThat(getCause(fixture, other)).isEqualTo(Cause.NONE);
    }

    private static FlowSpec putFlowToOtherPort(ChainFixture fixture, String destination) {
        return fixture.putFlow(
                fixture.createFlow("a", destination).setDestination(NetworkBuilder.getEndpointId(destination, 2)), 300);
    }

    /** The packets have one label, or two. */
    private static void dropPacketsOfFlow(ChainFixture fixture, String link, FlowSpec flow, int packetCount) {
        AtomicInteger sentCount = new AtomicInteger();
        dropInsideNextSwitch(fixture, link, frame -> {
            ByteBuffer bytes = ByteBuffer.wrap(frame.toByteArray());
            boolean hasOneLabel = (bytes.get(BOTTOM_OF_STACK_OFFSET) & 1) != 0;
            return bytes.getShort(LABELLED_PORT_OFFSET + (hasOneLabel ? 0 : Integer.BYTES)) == flow.getPort()
                    && sentCount.incrementAndGet() % packetCount == 0;
        });
    }

    @ParameterizedTest
    @CsvSource({
        "a, false, 5, DEGRADED",
        "e, false, 5, DEGRADED",
        "a, false, 1, DOWN",
        "e, false, 1, DOWN",
        "a, true, 1, DOWN",
        "b, true, 1, DOWN",
        "e, true, 1, DOWN"
    })
    void provenLossAtOnePortChangesNoFlowToAnotherPort(
            String destination, boolean hasRegions, int packetCount, FlowHealth.Level level) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "e", "east") : Map.of(),
                Map.of(destination, 1),
                "200 a b e");
        FlowSpec flow = fixture.startFlow("a", destination);
        FlowSpec other = putFlowToOtherPort(fixture, destination);
        fixture.startTraffic(other);

        dropPacketsOfFlow(fixture, destination, flow, packetCount);
        for (int count = 0; count < 100; count++) {
            fixture.runForMs(1_000);
            assertThat(getCause(fixture, other)).isEqualTo(Cause.NONE);
        }

        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(level);
        fixture.fabric.setFrameFilter((wire, frame) -> true);
        fixture.runForMs(90_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);
    }

    @Test
    void flowLeavesALegThatLosesOnlyItsPackets() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("a", 1), "200 a e", "900 a a");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "a"), 300);
        AtomicInteger deliveredCount = fixture.startTraffic(flow);
        fixture.startTraffic(putFlowToOtherPort(fixture, "a"));
        dropPacketsOfFlow(fixture, "a", flow, 1);
        fixture.runForMs(60_000);

        deliveredCount.set(0);
        fixture.runForMs(10_000);

        assertThat(deliveredCount).hasValue(500);
    }

    /** The other flow has too few packets to show whether the leg loses a fifth of them. */
    @Test
    void slowFlowToAnotherPortSharesTheVerdictOfItsLeg() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("a", 1), "200 a e");
        FlowSpec flow = fixture.startFlow("a", "a");
        FlowSpec other = putFlowToOtherPort(fixture, "a");
        fixture.repeatTask(4_000, () -> fixture.fabric.sendPacket(FlowKey.of(other), (wires, outcome) -> {}));

        dropPacketsOfFlow(fixture, "a", flow, 5);
        fixture.runForMs(100_000);

        assertThat(getCause(fixture, other)).isEqualTo(Cause.PACKET_LOSS);
    }

    /** The port counts as many packets as if both legs lost half of theirs. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowOnADeadLegIsDownBesideAWorkingLegToItsPort() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("a", 1), "200 a e");
        FlowSpec flow = fixture.startFlow("a", "a");
        fixture.startTraffic(
                fixture.putFlow(fixture.createFlow("a", "a").setSource(NetworkBuilder.getEndpointId("a", 2)), 300));

        dropInsideNextSwitch(fixture, "a", 1);
        fixture.runForMs(120_000);

        checkState(getCause(fixture, flow) != Cause.NONE);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.DOWN);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void totalLossInsideASwitchShowsWithinFiveSeconds() {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.startFlow("a", "a");
        fixture.runForMs(36_000);

        dropInsideNextSwitch(fixture, "a", 1);
        long delayMs = fixture.measureMsUntil(() -> getCause(fixture, flow) != Cause.NONE);

        checkState(delayMs < 60_000);
        assertThat(delayMs).isLessThan(5_000);
    }

    /** Both flows have one leg, and nothing shows that the second one's port is affected. */
    @Test
    void outageAtOnePortShowsNoFlowToAnotherPortAsDown() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of(), Map.of("a", 1), "200 a e");
        FlowSpec flow = fixture.startFlow("a", "a");
        FlowSpec other =
                fixture.putFlow(fixture.createFlow("a", "a").setDestination(NetworkBuilder.getEndpointId("a", 2)), 300);

        dropInsideNextSwitch(fixture, "a", 1);
        fixture.runForMs(60_000);

        assertThat(getCause(fixture, flow)).isEqualTo(Cause.PACKET_LOSS);
        assertThat(fixture.getRecord(other).getHealth().getLevel()).isNotEqualTo(FlowHealth.Level.DOWN);
    }

    @ParameterizedTest
    @CsvSource({"a, a", "e, a", "e, e"})
    void flowIsDownOnlyWhileItsLegDropsAllItsPackets(String destination, String lossyDomain) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.startFlow("a", destination);
        dropInsideNextSwitch(fixture, lossyDomain, 1);
        fixture.runForMs(60_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.DOWN);

        fixture.cluster.getGroup(lossyDomain).injectFault(Group.Fault.KILL, 1_000 * MS, false);
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.DOWN);

        dropInsideNextSwitch(fixture, lossyDomain, 5);
        fixture.runForMs(30_000);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.DEGRADED);
    }

    @ParameterizedTest
    @CsvSource({"a, a, 1", "e, a, 1", "e, e, 1", "e, a, 5", "e, e, 5"})
    void lossShowsAcrossAFailoverAndUntilItEnds(String destination, String lossyDomain, int packetCount) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.startFlow("a", destination);
        dropInsideNextSwitch(fixture, lossyDomain, packetCount);
        fixture.runForMs(packetCount == 1 ? 60_000 : 100_000);
        assertThat(listAlarmKinds(fixture)).containsExactly("interior_path_lossy");

        fixture.cluster.getGroup(lossyDomain).injectFault(Group.Fault.KILL, 1_000 * MS, false);
        for (int count = 0; count < 50; count++) {
            fixture.runForMs(1_000);
            assertThat(getCause(fixture, flow)).isNotEqualTo(Cause.NONE);
        }
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.PACKET_LOSS);

        fixture.fabric.setFrameFilter((wire, frame) -> true);
        fixture.runForMs(90_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);
        assertThat(listAlarmKinds(fixture)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "a, a, 1, 30000",
        "e, a, 1, 30000",
        "e, e, 1, 30000",
        "a, a, 100, 90000",
        "e, a, 100, 90000",
        "e, e, 100, 90000"
    })
    void lossShowsBeforeItsProof(String destination, String lossyDomain, int packetCount, int deadlineMs) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec flow = fixture.startFlow("a", destination);
        fixture.runForMs(36_000);

        dropInsideNextSwitch(fixture, lossyDomain, packetCount);
        fixture.runForMs(deadlineMs);
        assertThat(getCause(fixture, flow)).isIn(Cause.FRAMES_DROPPED, Cause.PACKET_LOSS);

        fixture.fabric.setFrameFilter((wire, frame) -> true);
        fixture.runForMs(90_000);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);
    }

    /** The slow flow has 0.1% of its destination's packets. With the source a, it shares the fast one's route. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void totalLossOfASlowFlowShowsBesideAFastOne(String source) {
        ChainFixture fixture = new ChainFixture("200 a e");
        FlowSpec fast = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(1_000), 500);
        FlowSpec slow = fixture.putFlow(fixture.createFlow(source, "e"), 500);
        fixture.repeatTask(1, () -> fixture.fabric.sendPacket(FlowKey.of(fast), (wires, outcome) -> {}));
        fixture.repeatTask(1_000, () -> fixture.fabric.sendPacket(FlowKey.of(slow), (wires, outcome) -> {}));

        dropInsideNextSwitch(
                fixture,
                "e",
                frame -> ByteBuffer.wrap(frame.toByteArray()).getShort(LABELLED_PORT_OFFSET) == slow.getPort());
        fixture.runForMs(120_000);

        assertThat(getCause(fixture, slow)).isEqualTo(Cause.FRAMES_DROPPED);
    }

    @ParameterizedTest
    @CsvSource({"a, a", "e, a", "e, e"})
    void flowLeavesALegThatLosesPackets(String destination, String lossyDomain) {
        ChainFixture fixture = new ChainFixture("200 a e", "900 a a", "900 e e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destination), 500);
        AtomicInteger deliveredCount = fixture.startTraffic(flow);
        dropInsideNextSwitch(fixture, lossyDomain, 1);
        fixture.runForMs(60_000);

        deliveredCount.set(0);
        fixture.runForMs(10_000);

        assertThat(deliveredCount).hasValue(500);
        assertThat(getCause(fixture, flow)).isEqualTo(Cause.NONE);
    }

    /** The upstream domain sends probes, which the last hop's meter counts, and which never reach the endpoint. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void probesAreNoLossEvenIfTheyAreLost(boolean losesProbes) {
        ChainFixture fixture = new ChainFixture("200 a e", "900 e e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setBandwidthKbps(1_000), 500);
        fixture.startTraffic(flow);
        List<PathRecord> paths = fixture.getRecord(flow).getPathsList();
        byte[] probe = ByteBuffer.allocate(60)
                .position(12)
                .putShort((short) 0x8847)
                .putInt(fixture.getRouteLabel(flow) << 12 | 0x3ff)
                .putLong(-1)
                .array();
        Wire interior = fixture.getWire("e");
        fixture.fabric.setFrameFilter((wire, frame) -> {
            boolean isLost = losesProbes
                    && wire.equals(interior)
                    && frame.toByteArray()[25] == -1
                    && frame.toByteArray()[18] == -1;
            if (isLost) {
                fixture.fabric.injectFrame(wire, new byte[frame.getLength()]);
            }
            return !isLost;
        });
        fixture.repeatTask(10, () -> fixture.fabric.injectFrame(fixture.getWire("a-e"), probe.clone()));

        fixture.runForMs(120_000);

        assertThat(listAlarmKinds(fixture)).isEmpty();
        assertThat(fixture.getRecord(flow).getPathsList()).isEqualTo(paths);
    }

    @Test
    void changesOfFlowsAndRestartsOfMetersAreNoLoss() {
        ChainFixture fixture = new ChainFixture("200 a e");
        fixture.fabric.getSwitches().forEach(node -> node.getTables().enableMeterCounterRestarts());
        List<FlowSpec> flows =
                List.of(fixture.startFlow("a", "e"), fixture.startFlow("a", "e"), fixture.startFlow("e", "e"));

        for (int count = 0; count < 90; count++) {
            FlowSpec flow = flows.get(count % flows.size());
            if (count % 4 == 0) {
                fixture.deleteFlow(flow, 3_000);
            } else {
                fixture.putFlow(flow.toBuilder().setBandwidthKbps(100 + count), 3_000);
            }
            assertThat(listAlarmKinds(fixture)).isEmpty();
        }
    }
}
