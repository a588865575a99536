package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shortest detour of a plan has a slow interior link, in the source domain or in a transit domain. */
class PlanImpairedLinkTest {
    private static final int FLOW_COUNT = 60;

    private final Scheduler scheduler = new Scheduler(1, null);
    private final List<FlowSpec> flows = new ArrayList<>();
    private Simulation simulation;
    private String directLinkId;
    private String slowLinkId;
    private String bypassLinkId;
    private String detourDomainId;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void planAvoidsAnImpairedLink(boolean isTransit, boolean isPlannedFirst) {
        startSimulation(isTransit, WIDE_KBPS);
        buildPlanAndImpairLink(isPlannedFirst);

        assertThat(cutAndCountFlowsOnSlowLink()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void planUsesAnImpairedLinkAsALastResort(boolean isTransit, boolean isPlannedFirst) {
        startSimulation(isTransit, 1_000);
        buildPlanAndImpairLink(isPlannedFirst);

        assertThat(cutAndCountFlowsOnSlowLink()).isEqualTo(FLOW_COUNT - 10);
    }

    @Test
    void planLeavesAnImpairedLinkOnceItsBypassReturns() {
        startSimulation(false, WIDE_KBPS);
        simulation.fabric().setLinkCut(bypassLinkId, true, MILLISECOND_NS);
        buildPlanAndImpairLink(false);
        simulation.fabric().setLinkCut(bypassLinkId, false, MILLISECOND_NS);
        scheduler.runFor(20 * SECOND_NS);

        assertThat(cutAndCountFlowsOnSlowLink()).isZero();
    }

    /** The switches 0 and 1 of the detour have the slow link, and a bypass through switch 2 with {@code bypassKbps}. */
    private void startSimulation(boolean isTransit, int bypassKbps) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> sources = builder.addDomain("a", isTransit ? 1 : 3);
        List<Switch> detour = isTransit ? builder.addDomain("b", 3) : sources;
        detourDomainId = isTransit ? "b" : "a";
        Switch destination = builder.addDomain("d", 1).get(0);
        directLinkId = builder.addLink(sources.get(0), destination, 50, WIDE_KBPS, List.of());
        if (isTransit) {
            builder.addLink(sources.get(0), detour.get(0), 100, WIDE_KBPS, List.of());
        }
        slowLinkId = builder.addLink(detour.get(0), detour.get(1), 100, WIDE_KBPS, List.of());
        bypassLinkId = builder.addLink(detour.get(0), detour.get(2), 500, bypassKbps, List.of());
        builder.addLink(detour.get(2), detour.get(1), 500, WIDE_KBPS, List.of());
        builder.addLink(detour.get(1), destination, 100, WIDE_KBPS, List.of());
        scheduler.setConditions(Conditions.FAST);
        simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        simulation.checker().setPacketInterval(SECOND_NS);
        scheduler.runFor(10 * SECOND_NS);
    }

    private void buildPlanAndImpairLink(boolean isPlannedFirst) {
        if (isPlannedFirst) {
            installFlows();
        }
        simulation.fabric().getWires().stream()
                .filter(wire -> wire.link().id().equals(slowLinkId))
                .forEach(wire -> simulation.fabric().setExtraLatency(wire, 50 * MILLISECOND_NS));
        scheduler.runFor(40 * SECOND_NS);
        InteriorRequest.Builder request = InteriorRequest.newBuilder().setListAlarms(true);
        checkState(new OperationsClient(simulation)
                .sendInteriorRequest(detourDomainId, request.build()).getAlarmsList().stream()
                        .anyMatch(alarm -> alarm.getKind().equals("interior_link_slow")));
        if (!isPlannedFirst) {
            installFlows();
        }
    }

    private void installFlows() {
        for (int index = 0; index < FLOW_COUNT; index++) {
            FlowSpec flow = TestNetworks.createFlow(index + 1, 100).toBuilder()
                    .setSource(getEndpointId("a", 0))
                    .setDestination(getEndpointId("d", 0))
                    .build();
            flows.add(flow);
            simulation.getOperator().putFlow(flow);
        }
        scheduler.runFor(12 * SECOND_NS);
    }

    /** Counts as soon as the flows are rerouted, since they leave an impaired link later in any case. */
    private long cutAndCountFlowsOnSlowLink() {
        simulation.fabric().setLinkCut(directLinkId, true, MILLISECOND_NS);
        scheduler.runFor(150 * MILLISECOND_NS);
        checkState(getCommitCount() == FLOW_COUNT);
        checkState(flows.stream()
                .allMatch(flow -> simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED));
        return flows.stream()
                .filter(flow -> TestNetworks.getActiveWires(simulation, flow).stream()
                        .anyMatch(wire -> wire.link().id().equals(slowLinkId)))
                .count();
    }

    private long getCommitCount() {
        return Objects.requireNonNull(simulation
                        .cluster()
                        .getGroup(Network.PARENT_GROUP)
                        .collectMetrics()
                        .get("bulkhead_plan_commits_total"))
                .longValue();
    }
}
