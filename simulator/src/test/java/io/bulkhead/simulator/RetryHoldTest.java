package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The holds of a refused flow's attempt keep capacity from flows that fit. */
class RetryHoldTest {
    private static final int TRANSIT_DOMAIN_COUNT = 8;
    private static final int BANDWIDTH_KBPS = 1_000;

    private final TreeSet<Long> heldRequestIds = new TreeSet<>();

    @Test
    void longNegotiationOfARefusedFlowHoldsCapacityOnlyAtItsStartAndEnd() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch destination = builder.addDomain("e", 2).get(1);
        for (int index = 0; index < TRANSIT_DOMAIN_COUNT; index++) {
            List<Switch> transit = builder.addDomain("t" + index, 2);
            builder.addLink(source, transit.get(0), 100, WIDE_KBPS, List.of());
            builder.addLink(transit.get(0), transit.get(1), 100 * (index + 1), BANDWIDTH_KBPS, List.of());
            builder.addLink(transit.get(1), destination, 100, WIDE_KBPS, List.of());
        }
        Scheduler scheduler = new Scheduler(1, null);
        Simulation simulation = Simulation.start(scheduler, builder.build(), new CommandFilter((domainId, commands) -> {
            commands.getReservesList().stream()
                    .filter(reserve -> !reserve.getDryRun())
                    .forEach(reserve -> heldRequestIds.add(reserve.getRequestId()));
            return commands;
        }));
        IntStream.range(2, TRANSIT_DOMAIN_COUNT).forEach(index -> installFlow(simulation, createLocalFlow(index)));
        FlowSpec flow = createFlow(1, BANDWIDTH_KBPS).toBuilder()
                .addDiversity(Diversity.DOMAIN)
                .build();
        installFlow(simulation, flow);
        simulation
                .fabric()
                .setLinkCut(simulation.fabric().getNetwork().links().get(0).id(), true, 0);
        scheduler.runFor(5 * SECOND_NS);
        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.REFUSED);
        heldRequestIds.clear();

        simulation
                .getOperator()
                .deleteFlow(createLocalFlow(TRANSIT_DOMAIN_COUNT - 1).getId());
        scheduler.runFor(5 * SECOND_NS);

        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.INSTALLED);
        assertThat(heldRequestIds).hasSizeLessThanOrEqualTo(3);
    }

    private static FlowSpec createLocalFlow(int index) {
        return createFlow(index + 2, BANDWIDTH_KBPS).toBuilder()
                .setSource(getEndpointId("t" + index, 0))
                .setDestination(getEndpointId("t" + index, 1))
                .build();
    }
}
