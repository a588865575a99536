package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Equal flows of 8 priorities compete for three detours. One more flow, of priority 7, has no detour within its latency bound. */
class WithheldPlanOrderTest {
    private static final int FLOW_COUNT = 800;
    private static final int FLOW_KBPS = 20;
    private static final int DETOUR_FLOW_COUNT = 105;

    @Test
    void repairOfAnUnusedLinkBeforeAPlannedCutKeepsTheOrderOfPriorities() {
        assertThat(findLowestInstalledPriority(3, false)).isEqualTo(4);
        assertThat(findLowestInstalledPriority(3, true)).isEqualTo(4);
    }

    @Test
    void cutWithoutAPlanKeepsTheOrderOfPriorities() {
        assertThat(findLowestInstalledPriority(0, false)).isEqualTo(4);
    }

    private static int findLowestInstalledPriority(int planBudget, boolean repairsUnusedLink) {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> destinations = builder.addDomain("z", 4);
        String directLinkId = builder.addLink(source, destinations.get(0), 100, WIDE_KBPS, List.of());
        for (int index = 1; index < destinations.size(); index++) {
            builder.addLink(source, destinations.get(index), 300 * index, DETOUR_FLOW_COUNT * FLOW_KBPS, List.of());
            builder.addLink(destinations.get(index), destinations.get(0), 200, WIDE_KBPS, List.of());
        }
        String unusedLinkId = builder.addLink(source, builder.addDomain("u", 1).get(0), 9_000, WIDE_KBPS, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST);
        Simulation simulation =
                Simulation.start(scheduler, builder.build().withPlanBudget(planBudget), DomainWrapper.NONE);
        simulation.checker().setPacketInterval(10 * SECOND_NS);
        simulation.fabric().setLinkCut(unusedLinkId, true, MILLISECOND_NS);

        List<FlowSpec> flows = new ArrayList<>();
        for (int index = 0; index <= FLOW_COUNT; index++) {
            boolean hasDetour = index < FLOW_COUNT;
            flows.add(TestNetworks.createFlow(index + 1, FLOW_KBPS).toBuilder()
                    .setSource(getEndpointId("a", 0))
                    .setDestination(getEndpointId("z", 0))
                    .setPriority(hasDetour ? index % 8 : 7)
                    .setMaxLatencyUs(hasDetour ? 5_000 : 150)
                    .build());
        }
        flows.forEach(simulation.getOperator()::putFlow);
        scheduler.runFor(14 * SECOND_NS);
        simulation.fabric().setLinkCut(unusedLinkId, !repairsUnusedLink, MILLISECOND_NS);
        scheduler.runFor(SECOND_NS);
        simulation.fabric().setLinkCut(directLinkId, true, MILLISECOND_NS);
        scheduler.runFor(6 * SECOND_NS);

        return flows.stream()
                .filter(flow ->
                        simulation.getOperator().findRecord(flow.getId()).getState() == FlowState.INSTALLED)
                .mapToInt(FlowSpec::getPriority)
                .min()
                .orElseThrow();
    }
}
