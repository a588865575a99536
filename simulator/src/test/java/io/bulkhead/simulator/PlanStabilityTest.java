package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanStabilityTest {
    private static final int FLOW_COUNT_PER_KIND = 60;
    private static final int FLOW_KBPS = 100;

    /**
     * The flows of priority 0 must replace their survivor a-b0-b1-d with a-b0-d and a-b1-d. They fill the link towards b0 before
     * and after that, and the latency bound of the flows of priority 7 admits no other.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void urgentEntryDoesNotTakeALinkThatAMovedSurvivorKeeps(boolean isInterior) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> sources = builder.addDomain("a", isInterior ? 2 : 1);
        List<Switch> transits = builder.addDomain("b", 2);
        Switch destination = builder.addDomain("d", 1).get(0);
        builder.addLink(sources.get(0), destination, 50, WIDE_KBPS, List.of("conduit"));
        builder.addLink(
                sources.get(0),
                isInterior ? sources.get(1) : transits.get(0),
                100,
                FLOW_COUNT_PER_KIND * FLOW_KBPS,
                List.of());
        if (isInterior) {
            builder.addLink(sources.get(1), transits.get(0), 10, WIDE_KBPS, List.of());
        }
        builder.addLink(transits.get(0), transits.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(transits.get(1), destination, 100, WIDE_KBPS, List.of());
        builder.addLink(sources.get(0), transits.get(1), 500, WIDE_KBPS, List.of());
        builder.addLink(transits.get(0), destination, 500, WIDE_KBPS, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST);
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        simulation.checker().setPacketInterval(SECOND_NS);
        for (int index = 0; index < 2 * FLOW_COUNT_PER_KIND; index++) {
            FlowSpec.Builder flow = TestNetworks.createFlow(index + 1, FLOW_KBPS).toBuilder()
                    .setSource(getEndpointId("a", 0))
                    .setDestination(getEndpointId("d", 0));
            if (index < FLOW_COUNT_PER_KIND) {
                flow.setPriority(0).addDiversity(Diversity.LINK);
            } else {
                flow.setPriority(7).setMaxLatencyUs(400);
            }
            simulation.getOperator().putFlow(flow.build());
        }
        scheduler.runFor(15 * SECOND_NS);
        Group parent = simulation.cluster().getGroup(Network.PARENT_GROUP);
        double roundCount = parent.collectMetrics().get("bulkhead_reserve_rounds_total");

        scheduler.runFor(15 * SECOND_NS);

        assertThat(parent.collectMetrics().get("bulkhead_plan_entries"))
                .isGreaterThanOrEqualTo(2 * FLOW_COUNT_PER_KIND);
        assertThat(parent.collectMetrics().get("bulkhead_reserve_rounds_total")).isEqualTo(roundCount);
    }
}
