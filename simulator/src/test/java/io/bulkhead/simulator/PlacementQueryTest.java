package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.Placement;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A what-if of a put that replaces a flow, on a chain a0, a1, b0, b1, c0, c1 whose links hold one flow. */
class PlacementQueryTest {
    private static final int CAPACITY_KBPS = 10_000;

    @ParameterizedTest
    @CsvSource({
        "a0, c1, false, a1, c1, false",
        "a0, c1, false, b0, c1, false",
        "b0, c1, false, a0, c1, false",
        "a0, a1, false, a0, c1, false",
        "a0, c1, true, c1, a0, false",
        "a0, c1, true, a0, b1, true",
        "a0, c1, false, c1, a0, true"
    })
    void countsReservationsOfReplacedFlowAsFree(
            String source,
            String destination,
            boolean isBidirectional,
            String newSource,
            String newDestination,
            boolean isNewBidirectional) {
        Simulation simulation = startSimulation();
        TestNetworks.installFlow(simulation, createSpec(source, destination, isBidirectional));
        FlowSpec replacement = createSpec(newSource, newDestination, isNewBidirectional);

        assertThat(placeFlow(simulation, replacement).getPathsCount()).isOne();
        assertThat(placeFlow(
                                simulation,
                                replacement.toBuilder()
                                        .setId("other")
                                        .setPort(2)
                                        .build())
                        .hasRefusal())
                .isTrue();
        TestNetworks.installFlow(simulation, replacement);
    }

    private static Placement placeFlow(Simulation simulation, FlowSpec spec) {
        return new OperationsClient(simulation)
                .sendQuery(OperationQuery.newBuilder().setPlaceFlow(spec))
                .getPlacement();
    }

    private static FlowSpec createSpec(String source, String destination, boolean isBidirectional) {
        return TestNetworks.createFlow(1, CAPACITY_KBPS * 6 / 10).toBuilder()
                .setSource(getEndpointId(source.substring(0, 1), source.charAt(1) - '0'))
                .setDestination(getEndpointId(destination.substring(0, 1), destination.charAt(1) - '0'))
                .setBidirectional(isBidirectional)
                .build();
    }

    private static Simulation startSimulation() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> chain = List.of("a", "b", "c").stream()
                .flatMap(id -> builder.addDomain(id, 2).stream())
                .toList();
        for (int index = 1; index < chain.size(); index++) {
            builder.addLink(chain.get(index - 1), chain.get(index), 100, CAPACITY_KBPS, List.of());
        }
        return Simulation.start(new Scheduler(1, null), builder.build(), DomainWrapper.NONE);
    }
}
