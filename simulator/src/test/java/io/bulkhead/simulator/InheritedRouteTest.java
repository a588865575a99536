package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.ImpairedRoute;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Fabric;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region's copy of its parent's route outlives a fault of the parent. */
class InheritedRouteTest {
    private final ContainmentFixture fixture = new ContainmentFixture(
            createDiamond(100, 1), Map.of("a", "west", "b", "middle", "c", "south", "e", "east"));
    private final Cluster cluster = fixture.simulation.cluster();
    private final FlowSpec flow =
            createFlow(1, "a", "e").toBuilder().addExcludeDomains("c").build();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void regionSaysWhetherLateFailureLasts(boolean isRepaired) {
        fixture.installFlow(flow);
        // No update can replace the path of a refused modification.
        fixture.installFlow(flow.toBuilder().setMaxLatencyUs(1).build());
        Fabric fabric = fixture.simulation.fabric();
        String linkId = fabric.getNetwork().links().stream()
                .filter(link -> ContainmentFixture.isInDomainB(fabric.getNetwork(), link))
                .findFirst()
                .orElseThrow()
                .id();

        fabric.setControlFrameFilter((wire, frame) ->
                !wire.to().getDomain().equals("a") || wire.from().getDomain().equals("a"));
        cluster.getGroup(Network.PARENT_GROUP).injectFault(Fault.PAUSE, 2 * SECOND_NS, true);
        fabric.setLinkCut(linkId, true, MILLISECOND_NS);
        fixture.runForMs(100);
        fabric.setLinkCut(linkId, !isRepaired, MILLISECOND_NS);
        fixture.runForMs(4_000);

        assertThat(fixture.getRecord(flow).getPathsCount()).isEqualTo(isRepaired ? 1 : 0);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
        assertThat(fixture.simulation.checker().findActivePath(flow) != null).isEqualTo(isRepaired);
    }

    @Test
    void deferredRemovalSparesTheNextRouteWithItsLabel() {
        FlowSpec earlier = createFlow(2, "a", "e").toBuilder().setPriority(7).build();
        fixture.installFlow(earlier);
        int firstFreeLabel = fixture.getRouteLabel(earlier) + 1;

        // As if b had missed the removal of routes that a former leader of the parent never logged.
        fixture.liar.getScript("b").helloFilter = message -> {
            var changed = message.toBuilder();
            IntStream.range(firstFreeLabel, firstFreeLabel + 10)
                    .forEach(label -> changed.getHelloBuilder()
                            .addHops(message.getHello().getHops(0).toBuilder().setRouteLabel(label)));
            return changed.build();
        };
        cluster.getGroup("b").closeConnections();
        fixture.runForMs(400);
        fixture.putFlow(flow, 2_000);

        assertThat(fixture.getRouteLabel(flow)).isEqualTo(firstFreeLabel);
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void flowIsNotMovedOntoItsOwnImpairedReversePath() {
        FlowSpec bidirectional = createFlow(1, "a", "b").toBuilder()
                .setBidirectional(true)
                .addExcludeDomains("c")
                .build();
        ContainmentFixture joined = new ContainmentFixture(
                createDiamond(100, 1), Map.of("a", "west", "b", "west", "c", "east", "e", "east"));
        joined.installFlow(bidirectional);
        FlowRecord expected = joined.getRecord(bidirectional);

        joined.liar
                .getScript("west")
                .sendReport(Report.newBuilder()
                        .addImpairedRoutes(ImpairedRoute.newBuilder()
                                .setRouteLabel(expected.getReverse()
                                        .getPaths(0)
                                        .getRoute()
                                        .getLabel())
                                .setCause(FlowHealth.Cause.PACKET_LOSS)));
        joined.runForMs(2_000);

        assertThat(joined.getRecord(bidirectional).getPathsList()).isEqualTo(expected.getPathsList());
    }

    @Test
    void flowIsNotMovedBetweenTwoImpairedRoutes() {
        ContainmentFixture parallel = new ContainmentFixture(
                createDiamond(100, 2), Map.of("a", "west", "b", "middle", "c", "east", "e", "east"));
        List<FlowSpec> flows = IntStream.rangeClosed(1, 3)
                .mapToObj(port -> createFlow(port, "a", "b").toBuilder()
                        .setBandwidthKbps(port == 3 ? 1_000 : 60_000)
                        .addExcludeDomains("c")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("b", 0))
                        .build())
                .toList();
        flows.forEach(parallel::installFlow);
        List<PathRecord> expectedPaths = parallel.getRecord(flows.get(2)).getPathsList();

        Report.Builder report = Report.newBuilder();
        flows.forEach(impaired -> report.addImpairedRoutesBuilder()
                .setRouteLabel(parallel.getRouteLabel(impaired))
                .setCause(FlowHealth.Cause.PACKET_LOSS));
        parallel.liar.getScript("middle").sendReport(report);
        parallel.runForMs(2_000);

        assertThat(parallel.getRecord(flows.get(2)).getPathsList()).isEqualTo(expectedPaths);
    }
}
