package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Domain a loses its disks while its switch 2 is disconnected. Switch 0 has a flow and a hop that lead there. The checker fails a
 * test in which a flow moves or loses a packet without a cause.
 */
class RetainedRulesTest {
    private static final FlowSpec DIVERSE_FLOW = createFlow(1, "a", 0, "b", 0).toBuilder()
            .addDiversity(Diversity.LINK)
            .build();
    private static final List<FlowSpec> LEAF_FLOWS = List.of(
            createFlow(2, "a", 0, "a", 2),
            createFlow(3, "b", 0, "a", 2),
            createFlow(4, "a", 0, "c", 0),
            createFlow(5, "b", 0, "c", 0));

    private final Scheduler scheduler = new Scheduler(1, null);
    private final Simulation simulation = startSimulation(scheduler);
    private final Operator operator = simulation.getOperator();
    private final Host leaf =
            simulation.fabric().getEndpointSwitch(getEndpointId("a", 2)).getHost();

    @BeforeEach
    void installFlows() {
        installFlow(simulation, DIVERSE_FLOW);
        simulation.cluster().getGroup("a").saveBackup();
        LEAF_FLOWS.forEach(flow -> installFlow(simulation, flow));
        installFlow(simulation, createFlow(6, "a", 0, "b", 0));
        scheduler.runFor(5 * SECOND_NS);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void otherFlowsOfTheSwitchAreServed(boolean hasOldDisks, boolean changesLeader) {
        List<Long> versions = listLeafVersions();
        loseDisks(hasOldDisks);
        if (changesLeader) {
            simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, SECOND_NS, false);
            scheduler.runFor(8 * SECOND_NS);
        }

        operator.deleteFlow("flow-6");
        operator.putFlow(createFlow(7, "a", 0, "b", 0));
        operator.putFlow(createFlow(8, "b", 0, "a", 1));
        scheduler.runFor(2 * SECOND_NS);

        assertThat(operator.findState("flow-6")).isEqualTo(FlowState.DELETED);
        assertThat(operator.findState("flow-7")).isEqualTo(FlowState.INSTALLED);
        assertThat(operator.findState("flow-8")).isEqualTo(FlowState.INSTALLED);
        assertThat(listLeafVersions()).isEqualTo(versions);
        leaf.setIsolated(false);
        simulation.quiescence().waitUntilResolved();
        assertThat(listLeafVersions()).isEqualTo(versions);
    }

    @Test
    void standbyTakesOver() {
        loseDisks(false);

        simulation
                .fabric()
                .setLinkCut(
                        TestNetworks.getActiveWires(simulation, DIVERSE_FLOW)
                                .get(0)
                                .link()
                                .id(),
                        true,
                        0);
        scheduler.runFor(SECOND_NS);

        assertThat(TestNetworks.getActiveWires(simulation, DIVERSE_FLOW))
                .isNotEmpty()
                .allMatch(simulation.fabric()::isUp);
    }

    @Test
    void deleteOfARetainedFlowIsPendingUntilItsEntryIsRemoved() {
        loseDisks(false);

        LEAF_FLOWS.forEach(flow -> operator.deleteFlow(flow.getId()));
        scheduler.runFor(5 * SECOND_NS);
        assertThat(operator.findState("flow-2")).isEqualTo(FlowState.PENDING);
        assertThat(operator.findState("flow-4")).isEqualTo(FlowState.PENDING);

        leaf.setIsolated(false);
        simulation.quiescence().waitUntilResolved();
        assertThat(LEAF_FLOWS).allMatch(flow -> simulation.checker().findActivePath(flow) == null);
    }

    private void loseDisks(boolean hasOldDisks) {
        leaf.setIsolated(true);
        simulation.cluster().getGroup("a").loseDisks(hasOldDisks, SECOND_NS);
        scheduler.runFor(10 * SECOND_NS);
    }

    private List<Long> listLeafVersions() {
        return LEAF_FLOWS.stream()
                .map(flow -> simulation.checker().findActivePath(flow).version())
                .toList();
    }

    private static Simulation startSimulation(Scheduler scheduler) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 3);
        Switch neighbour = builder.addDomain("b", 1).get(0);
        builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), switches.get(2), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), neighbour, 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), neighbour, 1_000, WIDE_KBPS, List.of());
        builder.addLink(switches.get(2), builder.addDomain("c", 1).get(0), 100, WIDE_KBPS, List.of());
        return Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
    }

    private static FlowSpec createFlow(
            int port, String source, int sourceIndex, String destination, int destinationIndex) {
        return TestNetworks.createFlow(port, 100).toBuilder()
                .setSource(getEndpointId(source, sourceIndex))
                .setDestination(getEndpointId(destination, destinationIndex))
                .build();
    }
}
