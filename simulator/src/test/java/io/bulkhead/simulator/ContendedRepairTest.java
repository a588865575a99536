package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The flows of one cut compete for two detours from a to z. The shorter one crosses b. Flows from s enter a first. */
class ContendedRepairTest {
    private static final int FLOW_KBPS = 100;

    private final Scheduler scheduler = new Scheduler(1, null);
    private final List<FlowSpec> flows = new ArrayList<>();
    private Simulation simulation;
    private String directLinkId;

    @ParameterizedTest
    @CsvSource({"8, 0", "40, 0", "200, 0", "200, 3"})
    void flowsThatFindTheFirstDetourFullKeepTheirOrder(int flowCount, int planBudget) {
        startSimulation(flowCount / 4, false, planBudget);
        for (int index = 0; index < flowCount; index++) {
            addFlow(createFlow("a", index % 8));
        }

        assertThat(cutAndListInstalledPriorities()).hasSize(flowCount / 2).containsOnly(4, 5, 6, 7);
    }

    @Test
    void flowThatFindsABoundaryLinkFullPrecedesALowerPriorityOnTheSecondDetour() {
        assertSecondSearchPrecedesLowerPriority(false);
    }

    @Test
    void flowThatFindsAnInteriorLinkFullPrecedesALowerPriorityOnTheSecondDetour() {
        assertSecondSearchPrecedesLowerPriority(true);
    }

    @Test
    void flowWhoseSourceDomainFailsOverAtTheCutPrecedesLowerPriorities() {
        assertThat(cutWithUrgentFlowFromS(true)).contains(7);
    }

    @Test
    void flowFromAnotherDomainPrecedesLowerPriorities() {
        assertThat(cutWithUrgentFlowFromS(false)).contains(7);
    }

    private void assertSecondSearchPrecedesLowerPriority(boolean isInterior) {
        startSimulation(1, isInterior, 0);
        addFlow(createFlow("a", 7));
        addFlow(createFlow("a", 7));
        addFlow(createFlow("a", 0).addExcludeDomains("b"));

        assertThat(cutAndListInstalledPriorities()).containsExactly(7, 7);
    }

    private List<Integer> cutWithUrgentFlowFromS(boolean killsLeader) {
        startSimulation(1, false, 0);
        addFlow(createFlow("s", 7).addExcludeDomains("b"));
        addFlow(createFlow("a", 0).addExcludeDomains("b"));
        waitUntilInstalled();
        if (killsLeader) {
            simulation.cluster().getGroup("s").injectFault(Group.Fault.KILL, 0, false);
        }
        return cutLink();
    }

    /** Each detour fits {@code detourFlowCount} flows. With {@code isInterior}, the first is limited inside b. */
    private void startSimulation(int detourFlowCount, boolean isInterior, int planBudget) {
        int detourKbps = detourFlowCount * FLOW_KBPS;
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> transits = builder.addDomain("b", 2);
        Switch destination = builder.addDomain("z", 1).get(0);
        builder.addLink(builder.addDomain("s", 1).get(0), source, 100, WIDE_KBPS, List.of());
        directLinkId = builder.addLink(source, destination, 100, WIDE_KBPS, List.of());
        builder.addLink(source, transits.get(0), 200, isInterior ? WIDE_KBPS : detourKbps, List.of());
        builder.addLink(transits.get(0), transits.get(1), 200, isInterior ? detourKbps : WIDE_KBPS, List.of());
        builder.addLink(transits.get(1), destination, 200, WIDE_KBPS, List.of());
        builder.addLink(source, destination, 1_800, detourKbps, List.of());
        scheduler.setConditions(Conditions.FAST);
        simulation = Simulation.start(scheduler, builder.build().withPlanBudget(planBudget), DomainWrapper.NONE);
        simulation.checker().setPacketInterval(SECOND_NS);
    }

    private FlowSpec.Builder createFlow(String sourceDomain, int priority) {
        return TestNetworks.createFlow(flows.size() + 1, FLOW_KBPS).toBuilder()
                .setSource(getEndpointId(sourceDomain, 0))
                .setDestination(getEndpointId("z", 0))
                .setPriority(priority);
    }

    private void addFlow(FlowSpec.Builder builder) {
        FlowSpec flow = builder.build();
        flows.add(flow);
        simulation.getOperator().putFlow(flow);
    }

    private List<Integer> cutAndListInstalledPriorities() {
        waitUntilInstalled();
        return cutLink();
    }

    private void waitUntilInstalled() {
        scheduler.runFor(8 * SECOND_NS);
        checkState(flows.stream().allMatch(this::isInstalled));
    }

    /** Returns the priorities of the flows that are installed afterwards. */
    private List<Integer> cutLink() {
        simulation.fabric().setLinkCut(directLinkId, true, 0);
        scheduler.runFor(8 * SECOND_NS);
        checkState(flows.stream().anyMatch(this::isInstalled));
        return flows.stream()
                .filter(this::isInstalled)
                .map(FlowSpec::getPriority)
                .toList();
    }

    private boolean isInstalled(FlowSpec flow) {
        return simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED;
    }
}
