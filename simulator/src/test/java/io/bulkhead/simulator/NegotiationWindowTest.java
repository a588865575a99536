package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * More flows than the window holds lose their standby. Those of group i lead from domain ai to ei, and their detour
 * through xi is full. One less urgent flow, in a group of its own, has a detour with room.
 */
class NegotiationWindowTest {
    private static final int INITIAL_WINDOW_SIZE = 2_048;
    private static final int FLOW_COUNT = 6_000;
    private static final int FLOW_KBPS = 16;

    private final Scheduler scheduler = new Scheduler(1, null);
    private final List<String> standbyLinks = new ArrayList<>();
    private Fabric fabric;
    private Cluster cluster;
    private FlowSpec bystander;
    private String bystanderLink;

    private void installFlows(int groupCount) {
        NetworkBuilder builder = new NetworkBuilder();
        for (int group = 0; group <= groupCount; group++) {
            Switch source = builder.addDomain("a" + group, 1).get(0);
            Switch destination = builder.addDomain("e" + group, 1).get(0);
            List<Switch> transit = builder.addDomain("x" + group, 2);
            bystanderLink = builder.addLink(source, destination, 100, WIDE_KBPS, List.of());
            standbyLinks.add(builder.addLink(source, destination, 200, WIDE_KBPS, List.of()));
            builder.addLink(source, transit.get(0), 300, WIDE_KBPS, List.of());
            builder.addLink(
                    transit.get(0), transit.get(1), 100, group < groupCount ? FLOW_KBPS / 2 : WIDE_KBPS, List.of());
            builder.addLink(transit.get(1), destination, 300, WIDE_KBPS, List.of());
        }
        // The checkers of a Simulation would take minutes for this many flows on one switch.
        fabric = new Fabric(scheduler, builder.build().withPlanBudget(0));
        cluster = new Cluster(scheduler, fabric, Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        scheduler.runFor(5 * SECOND_NS);
        for (int port = 1; port <= FLOW_COUNT; port++) {
            putDiverseFlow(port, port % groupCount, 7);
        }
        bystander = putDiverseFlow(FLOW_COUNT + 1, groupCount, 0);
        scheduler.runFor(2 * SECOND_NS);
    }

    private FlowSpec putDiverseFlow(int port, int group, int priority) {
        FlowSpec flow = createFlow(port, FLOW_KBPS).toBuilder()
                .setSource(getEndpointId("a" + group, 0))
                .setDestination(getEndpointId("e" + group, 0))
                .setPriority(priority)
                .addDiversity(Diversity.LINK)
                .build();
        cluster.getOperator().putFlow(flow);
        return flow;
    }

    private void cutStandbyLinks() {
        standbyLinks.forEach(link -> fabric.setLinkCut(link, true, 0));
    }

    private long getParentMetric(String name) {
        return cluster.getGroup(Network.PARENT_GROUP).collectMetrics().get(name).longValue();
    }

    @Test
    void onlyAWindowOfStandbysIsNegotiatedAtATime() {
        int groupCount = 4;
        installFlows(groupCount);
        cluster.getGroup(Network.PARENT_GROUP).setMessageDelay(20 * MILLISECOND_NS);

        cutStandbyLinks();
        long maxUpdateCount = 0;
        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
            scheduler.runFor(10 * MILLISECOND_NS);
            maxUpdateCount = Math.max(maxUpdateCount, getParentMetric("bulkhead_updates_active"));
        }

        assertThat(maxUpdateCount)
                .isBetween((long) INITIAL_WINDOW_SIZE, INITIAL_WINDOW_SIZE + FLOW_COUNT / groupCount + 64L);
        assertThat(getParentMetric("bulkhead_flows_refused")).isEqualTo(FLOW_COUNT);
        assertThat(cluster.getOperator().findState(bystander.getId())).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void disconnectedFlowsThatFindRoomWidenTheWindow() {
        int groupCount = 4;
        installFlows(groupCount);
        for (int index = 1; index <= FLOW_COUNT; index++) {
            int port = bystander.getPort() + index;
            cluster.getOperator()
                    .putFlow(bystander.toBuilder()
                            .setId("single-" + port)
                            .setPort(port)
                            .clearDiversity()
                            .build());
        }
        scheduler.runFor(2 * SECOND_NS);
        cluster.getGroup(Network.PARENT_GROUP).setMessageDelay(40 * MILLISECOND_NS);

        cutStandbyLinks();
        fabric.setLinkCut(bystanderLink, true, 0);
        // The reports have arrived, and no answer has.
        scheduler.runFor(110 * MILLISECOND_NS);

        assertThat(getParentMetric("bulkhead_updates_active")).isGreaterThanOrEqualTo(2L * FLOW_COUNT);
    }

    /** A demand is late after 125 ms. */
    @Test
    void oneStalledDomainDelaysNoStart() {
        assertAllStartedAfter(1, 100);
    }

    /** A window of constant size would need two such intervals. */
    @Test
    void severalStalledDomainsDoubleTheWindow() {
        assertAllStartedAfter(8, 240);
    }

    private void assertAllStartedAfter(int stalledCount, long delayMs) {
        installFlows(stalledCount);
        for (int group = 0; group < stalledCount; group++) {
            cluster.getGroup("x" + group).injectFault(Group.Fault.PAUSE, 60 * SECOND_NS, true);
        }

        cutStandbyLinks();
        scheduler.runFor(delayMs * MILLISECOND_NS);

        assertThat(getParentMetric("bulkhead_updates_queued")).isZero();
        assertThat(getParentMetric("bulkhead_updates_active")).isGreaterThanOrEqualTo(FLOW_COUNT);
    }
}
