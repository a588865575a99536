package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches that drop packets although their tables and their links' counters are right. */
class LegLossTest {
    /** Replaces one data packet in {@code packetCount} by a frame that the next switch counts and then drops. */
    private static void dropInsideNextSwitch(ChainFixture fixture, String link, int packetCount) {
        Wire lossy = fixture.getWire(link);
        AtomicInteger sentCount = new AtomicInteger();
        fixture.fabric.setFrameFilter((wire, frame) -> {
            boolean isDropped = wire.equals(lossy)
                    && !ChainFixture.isProbe(frame)
                    && sentCount.incrementAndGet() % packetCount == 0;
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
