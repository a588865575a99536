package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A plan refuses only the flows that a negotiation after the cut would refuse. */
class PlannedRefusalTest {
    private static final int FLOW_COUNT_PER_KIND = 60;

    @Test
    void survivorIsChargedOnceOnABoundaryLink() {
        assertOnlyTrueRefusals(false, false);
    }

    @Test
    void survivorIsChargedOnceOnABoundaryLinkInBothDirections() {
        assertOnlyTrueRefusals(false, true);
    }

    @Test
    void survivorIsChargedOnceOnAnInteriorLink() {
        assertOnlyTrueRefusals(true, false);
    }

    @Test
    void survivorIsChargedOnceOnAnInteriorLinkInBothDirections() {
        assertOnlyTrueRefusals(true, true);
    }

    /**
     * The flows of priority 0 lose both paths. Those of priority 7 must replace their survivor a-b0-b1-d, and until they have,
     * the link into b0 has room for only one kind.
     */
    @Test
    void disconnectedFlowsDoNotWaitForAMovedSurvivor() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> transits = builder.addDomain("b", 2);
        Switch destination = builder.addDomain("d", 1).get(0);
        List<String> directLinks = List.of(
                builder.addLink(source, destination, 50, WIDE_KBPS, List.of("conduit")),
                builder.addLink(source, destination, 60, WIDE_KBPS, List.of("conduit")));
        builder.addLink(source, transits.get(0), 100, 2 * FLOW_COUNT_PER_KIND * 100, List.of());
        builder.addLink(transits.get(0), transits.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(transits.get(1), destination, 100, WIDE_KBPS, List.of());
        builder.addLink(source, transits.get(1), 500, WIDE_KBPS, List.of());
        builder.addLink(transits.get(0), destination, 500, WIDE_KBPS, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST);
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        simulation.checker().setPacketInterval(SECOND_NS);
        List<FlowSpec> flows = IntStream.range(0, 2 * FLOW_COUNT_PER_KIND)
                .mapToObj(index -> TestNetworks.createFlow(index + 1, 100).toBuilder()
                        .setSource(getEndpointId("a", 0))
                        .setDestination(getEndpointId("d", 0))
                        .addDiversity(index < FLOW_COUNT_PER_KIND ? Diversity.SRLG : Diversity.LINK)
                        .setPriority(index < FLOW_COUNT_PER_KIND ? 7 : 0)
                        .build())
                .toList();
        for (List<FlowSpec> kind : Lists.partition(flows, FLOW_COUNT_PER_KIND)) {
            kind.forEach(simulation.getOperator()::putFlow);
            scheduler.runFor(6 * SECOND_NS);
        }

        directLinks.forEach(link -> simulation.fabric().setLinkCut(link, true, MILLISECOND_NS));
        // A replaced path keeps its capacity for 100 ms.
        scheduler.runFor(90 * MILLISECOND_NS);

        assertThat(flows.subList(FLOW_COUNT_PER_KIND, flows.size()))
                .as("the standbys of the flows that lost both paths")
                .map(flow -> simulation.fabric().walkTables(FlowKey.of(flow), true))
                .allMatch(walk -> walk != null && simulation.fabric().isWorking(walk));
        scheduler.runFor(3 * SECOND_NS);
        assertThat(flows).allMatch(flow -> simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED);
    }

    /**
     * Each diverse flow must replace its survivor a-b0-b1-d with a-b0-d and a-b1-d. The links into b0 and b1 then have
     * capacity for 40 and 10 of the single-path flows.
     */
    private static void assertOnlyTrueRefusals(boolean isInterior, boolean isBidirectional) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> sources = builder.addDomain("a", isInterior ? 2 : 1);
        List<Switch> transits = builder.addDomain("b", 2);
        Switch destination = builder.addDomain("d", 1).get(0);
        String directLink = builder.addLink(sources.get(0), destination, 50, WIDE_KBPS, List.of("conduit"));
        builder.addLink(sources.get(0), isInterior ? sources.get(1) : transits.get(0), 100, 10_000, List.of());
        if (isInterior) {
            builder.addLink(sources.get(1), transits.get(0), 10, WIDE_KBPS, List.of());
        }
        builder.addLink(transits.get(0), transits.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(transits.get(1), destination, 100, WIDE_KBPS, List.of());
        builder.addLink(sources.get(0), transits.get(1), 500, 7_000, List.of());
        builder.addLink(transits.get(0), destination, 500, WIDE_KBPS, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        scheduler.setConditions(Conditions.FAST);
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        simulation.checker().setPacketInterval(SECOND_NS);
        List<String> flowIds = new ArrayList<>();
        for (int index = 0; index < 2 * FLOW_COUNT_PER_KIND; index++) {
            FlowSpec.Builder flow = TestNetworks.createFlow(index + 1, 100).toBuilder()
                    .setSource(getEndpointId("a", 0))
                    .setDestination(getEndpointId("d", 0))
                    .setBidirectional(isBidirectional)
                    .setPriority(0);
            if (index < FLOW_COUNT_PER_KIND) {
                flow.addDiversity(Diversity.LINK).setPriority(7);
            }
            flowIds.add(flow.getId());
            simulation.getOperator().putFlow(flow.build());
        }
        scheduler.runFor(12 * SECOND_NS);

        simulation.fabric().setLinkCut(directLink, true, MILLISECOND_NS);
        Set<String> refusedIds = new TreeSet<>();
        for (int step = 0; step < 8_000; step++) {
            scheduler.runFor(MILLISECOND_NS);
            flowIds.stream()
                    .filter(id -> simulation.getOperator().findState(id) == FlowState.REFUSED)
                    .forEach(refusedIds::add);
        }

        assertThat(simulation
                        .cluster()
                        .getGroup(Network.PARENT_GROUP)
                        .collectMetrics()
                        .get("bulkhead_plan_commits_total")
                        .longValue())
                .isPositive();
        assertThat(refusedIds).hasSize(10);
        assertThat(flowIds)
                .filteredOn(id -> simulation.getOperator().findState(id) != FlowState.INSTALLED)
                .containsExactlyInAnyOrderElementsOf(refusedIds);
    }
}
