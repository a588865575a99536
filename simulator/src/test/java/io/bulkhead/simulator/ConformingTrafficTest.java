package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.QueueModel;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.ProbedPath;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows within their rate and burst lose no packet. The links have no queues, so a backlog is an extra latency. */
class ConformingTrafficTest {
    private static final long PACKET_BITS = 64 * 8;
    private static final Map<String, String> REGIONS =
            Map.of("a", "west", "b", "west", "c", "middle", "d", "east", "e", "east");

    private final List<String> outcomes = new ArrayList<>();
    private int sentCount;

    @ParameterizedTest
    @CsvSource({"64,false", "10,false", "10,true"})
    void flowsOfOneRouteBurstTogether(int bandwidthKbps, boolean hasRegions) {
        Simulation simulation =
                new ContainmentFixture(TestNetworks.createLadder(), hasRegions ? REGIONS : Map.of()).simulation;
        simulation.checker().setPacketInterval(1_000 * SECOND_NS);
        List<FlowSpec> specs = IntStream.rangeClosed(1, 60)
                .mapToObj(port -> createFlow(port, bandwidthKbps).toBuilder()
                        .setPriority(7)
                        .build())
                .toList();
        specs.forEach(simulation.getOperator()::putFlow);
        simulation.quiescence().waitUntilResolved();
        simulation.scheduler().runFor(10 * SECOND_NS);

        long packetCount = QueueModel.getFlowLimit(bandwidthKbps).burstKbit() * 1000 / PACKET_BITS - 1;
        specs.forEach(spec -> sendPackets(simulation, spec, packetCount));

        assertDelivered(simulation);
    }

    /** The first link is in the source domain, and the last in the destination's. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void moveDropsNoQueuedPacket(boolean queuesOnFirstLink) {
        Simulation simulation = new ContainmentFixture(TestNetworks.createLadder()).simulation;
        FlowSpec narrow = createFlow(1, NARROW_KBPS);
        installFlow(simulation, narrow);
        List<Wire> oldWires = getActiveWires(simulation, narrow);
        Wire congested = oldWires.get(queuesOnFirstLink ? 0 : oldWires.size() - 2);

        simulation.fabric().setExtraLatency(congested, QueueModel.MAX_DELAY_MS * MILLISECOND_NS);
        sendPackets(simulation, narrow, 400);
        simulation.scheduler().runFor(20 * MILLISECOND_NS);
        simulation.fabric().setExtraLatency(congested, 0);
        installFlow(simulation, createFlow(1, 2 * NARROW_KBPS));

        assertThat(getActiveWires(simulation, narrow)).doesNotContain(congested);
        assertThat(outcomes).isEmpty();
        assertDelivered(simulation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainingHopsReserveNothing(boolean hasRegions) {
        ContainmentFixture fixture =
                new ContainmentFixture(TestNetworks.createLadder(), hasRegions ? REGIONS : Map.of());
        FlowSpec first = createFlow(1, NARROW_KBPS);
        FlowSpec second = createFlow(2, NARROW_KBPS);
        installFlow(fixture.simulation, first);
        List<Wire> narrowWires = getActiveWires(fixture.simulation, first);

        fixture.simulation.getOperator().deleteFlow(first.getId());
        fixture.runForMs(1_500);
        installFlow(fixture.simulation, second);

        assertThat(getActiveWires(fixture.simulation, second)).isEqualTo(narrowWires);
    }

    @Test
    void deletionDropsNoPacketOnLongPath() {
        assertDeletionDropsNoPacket(6_000_000, Map.of());
    }

    /** The limit of 10 s on a claimed latency does not apply to the first leg. */
    @Test
    void deletionDropsNoPacketOnPathBeyondDrainTime() {
        assertDeletionDropsNoPacket(18_000_000, Map.of());
        assertDeletionDropsNoPacket(18_000_000, REGIONS);
        assertDeletionDropsNoPacket(18_000_000, Map.of("a", "west", "e", "west"));
    }

    private void assertDeletionDropsNoPacket(int latencyUs, Map<String, String> regionIds) {
        NetworkBuilder builder = new NetworkBuilder();
        var source = builder.addDomain("a", 3);
        var destination = builder.addDomain("e", 2);
        builder.addLink(source.get(0), source.get(1), latencyUs, NARROW_KBPS, List.of());
        builder.addLink(source.get(1), source.get(2), 100, NARROW_KBPS, List.of());
        builder.addLink(source.get(2), destination.get(1), 100, NARROW_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, NARROW_KBPS, List.of());
        Network network = builder.build();
        Simulation simulation = new ContainmentFixture(network, regionIds).simulation;
        FlowSpec spec = createFlow(1, 1_000).toBuilder()
                .setMaxLatencyUs(latencyUs + 1_000)
                .build();
        installFlow(simulation, spec);

        sendPackets(simulation, spec, 100);
        simulation.getOperator().deleteFlow(spec.getId());

        assertDelivered(simulation);
    }

    @Test
    void frequentTracesLeaveMeterToData() {
        Simulation simulation = new ContainmentFixture(TestNetworks.createLadder()).simulation;
        simulation.checker().setPacketInterval(1_000 * SECOND_NS);
        FlowSpec spec = createFlow(1, 16).toBuilder().setPriority(7).build();
        installFlow(simulation, spec);
        for (long delayNs = 0; delayNs < 20 * SECOND_NS; delayNs += 37 * MILLISECOND_NS) {
            simulation.scheduler().schedule(delayNs, () -> sendPackets(simulation, spec, 1));
        }

        for (int count = 0; count < 150; count++) {
            assertThat(new OperationsClient(simulation)
                            .sendQuery(OperationQuery.newBuilder().setProbeFlow(spec.getId()))
                            .getProbes()
                            .getPaths(0)
                            .getResult())
                    .isEqualTo(ProbedPath.Result.DELIVERED);
        }

        assertDelivered(simulation);
    }

    private void sendPackets(Simulation simulation, FlowSpec spec, long count) {
        for (int index = 0; index < count; index++) {
            sentCount++;
            simulation.fabric().sendPacket(FlowKey.of(spec), (wires, outcome) -> outcomes.add(outcome));
        }
    }

    private void assertDelivered(Simulation simulation) {
        simulation.scheduler().runFor(20 * SECOND_NS);
        assertThat(outcomes).hasSize(sentCount).containsOnly("DELIVERED");
    }
}
