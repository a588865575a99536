package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.createLadder;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.Operator;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All replicas of a domain restart with empty or old disks. The checker fails a test in which a flow moves or loses a packet. */
class LostStateTest {
    private final Scheduler scheduler = new Scheduler(1, null);

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "c, false", "c, true", "e, false", "e, true"})
    void domainKeepsItsFlows(String domainId, boolean hasOldDisks) {
        Simulation simulation = startLadder();
        Map<String, Double> before = simulation.cluster().getGroup(domainId).collectMetrics();

        loseDisks(simulation, domainId, hasOldDisks);
        simulation.quiescence().waitUntilResolved();

        Map<String, Double> after = simulation.cluster().getGroup(domainId).collectMetrics();
        for (String name : List.of("flows", "hops", "legs", "segments", "labels", "meters", "reserved_kbps")) {
            assertThat(after.get("bulkhead_domain_" + name)).as(name).isEqualTo(before.get("bulkhead_domain_" + name));
        }
    }

    @ParameterizedTest
    @CsvSource({"a, 0, false", "a, 0, true", "a, 1, false", "c, 0, false", "c, 1, false", "c, 2, true", "c, 3, true"})
    void flowsThroughASilentSwitchStay(String domainId, int switchIndex, boolean hasOldDisks) {
        Simulation simulation = startLadder();
        Host silent = getSwitchHost(simulation, domainId, switchIndex);

        silent.setIsolated(true);
        loseDisks(simulation, domainId, hasOldDisks);
        simulation.cluster().getGroup(domainId).injectFault(Group.Fault.KILL, SECOND_NS, false);
        scheduler.runFor(10 * SECOND_NS);
        silent.setIsolated(false);
        simulation.quiescence().waitUntilResolved();

        assertThat(simulation.getOperator().findState("flow-2")).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowOfASilentSwitchKeepsItsCapacityUntilItsDeleteIsConfirmed() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 3);
        builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), switches.get(2), 100, NARROW_KBPS, List.of());
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        Operator operator = simulation.getOperator();
        installFlow(simulation, createLocalFlow(1, 0, 2, NARROW_KBPS));
        getSwitchHost(simulation, "a", 0).setIsolated(true);
        loseDisks(simulation, "a", false);

        operator.deleteFlow("flow-1");
        operator.putFlow(createLocalFlow(2, 1, 2, NARROW_KBPS));
        scheduler.runFor(5 * SECOND_NS);
        assertThat(operator.findState("flow-1")).isEqualTo(FlowState.PENDING);
        assertThat(operator.findState("flow-2")).isEqualTo(FlowState.REFUSED);

        getSwitchHost(simulation, "a", 0).setIsolated(false);
        simulation.quiescence().waitUntilResolved();
        assertThat(operator.findState("flow-1")).isEqualTo(FlowState.DELETED);
        assertThat(operator.findState("flow-2")).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void domainNoticesThatItsDisksLackOneIngressEntry() {
        Simulation simulation = Simulation.start(scheduler, createLadder(), DomainWrapper.NONE);
        scheduler.runFor(5 * SECOND_NS);
        simulation.cluster().getGroup("a").saveBackup();
        FlowSpec flow = createLocalFlow(1, 1, 0, 100).toBuilder()
                .setDestination(getEndpointId("b", 0))
                .build();
        installFlow(simulation, flow);
        long version = simulation.checker().findActivePath(flow).version();

        loseDisks(simulation, "a", true);

        assertThat(simulation.checker().findActivePath(flow).version()).isEqualTo(version);
    }

    @Test
    void restartedSwitchGetsNoRuleFromOldDisks() {
        NetworkBuilder builder = new NetworkBuilder();
        builder.addLink(
                builder.addDomain("a", 1).get(0), builder.addDomain("b", 1).get(0), 100, WIDE_KBPS, List.of());
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        FlowSpec flow = createLocalFlow(1, 0, 0, 100).toBuilder()
                .setDestination(getEndpointId("b", 0))
                .build();
        installFlow(simulation, flow);
        simulation.cluster().getGroup("a").saveBackup();
        simulation.getOperator().deleteFlow(flow.getId());
        simulation.quiescence().waitUntilResolved();

        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 10 * SECOND_NS, true);
        simulation.cluster().getGroup("a").loseDisks(true, SECOND_NS);
        simulation.fabric().setSwitchDown(simulation.fabric().getEndpointSwitch(flow.getSource()), true, 0);
        simulation.fabric().setSwitchDown(simulation.fabric().getEndpointSwitch(flow.getSource()), false, 0);
        scheduler.runFor(5 * SECOND_NS);

        assertThat(simulation.checker().findActivePath(flow)).isNull();
    }

    @Test
    void oldDisksDoNotInstallAFlowThatWasDeletedWhileRefused() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        String linkId = builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        simulation.fabric().setLinkCut(linkId, true, 0);
        FlowSpec flow = createLocalFlow(1, 0, 1, 100);
        simulation.getOperator().putFlow(flow);
        simulation.quiescence().waitUntilResolved();
        simulation.cluster().getGroup("a").saveBackup();
        simulation.getOperator().deleteFlow(flow.getId());
        while (simulation.getOperator().findState(flow.getId()) != FlowState.DELETED) {
            scheduler.runFor(Scheduler.MILLISECOND_NS);
        }

        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 10 * SECOND_NS, true);
        simulation.fabric().setLinkCut(linkId, false, 0);
        loseDisks(simulation, "a", true);

        assertThat(simulation.checker().findActivePath(flow)).isNull();
    }

    @Test
    void domainWithEmptyDisksDoesNotObeyADeposedParentLeader() {
        Simulation simulation = Simulation.start(scheduler, createLadder(), DomainWrapper.NONE);
        scheduler.runFor(5 * SECOND_NS);
        Group parent = simulation.cluster().getGroup(Network.PARENT_GROUP);
        parent.injectFault(Group.Fault.DEPOSE, 20 * SECOND_NS, false);
        scheduler.runFor(SECOND_NS);
        FlowSpec flow = createFlow(1, 100);
        simulation.getOperator().putFlow(flow);
        scheduler.runFor(8 * SECOND_NS);
        long version = simulation.checker().findActivePath(flow).version();

        parent.injectFault(Group.Fault.KILL, 10 * SECOND_NS, true);
        loseDisks(simulation, "c", false);

        assertThat(simulation.checker().findActivePath(flow).version()).isEqualTo(version);
    }

    @Test
    void domainReusesNoPathVersion() {
        Simulation simulation = Simulation.start(scheduler, createLadder(), DomainWrapper.NONE);
        List<Long> versions = new ArrayList<>();

        for (int bandwidthKbps : List.of(100, 200, 300)) {
            installFlow(simulation, createLocalFlow(1, 0, 3, bandwidthKbps));
            versions.add(
                    simulation.getOperator().findRecord("flow-1").getPaths(0).getVersion());
            loseDisks(simulation, "a", false);
        }

        assertThat(versions).doesNotHaveDuplicates();
    }

    @Test
    void adoptedFlowSwitchesOverWithoutTheParent() {
        Simulation simulation = startLadder();
        FlowSpec diverse = simulation.getOperator().findRecord("flow-2").getSpec();
        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 30 * SECOND_NS, true);
        loseDisks(simulation, "a", false);

        simulation
                .fabric()
                .setLinkCut(
                        TestNetworks.getActiveWires(simulation, diverse)
                                .get(0)
                                .link()
                                .id(),
                        true,
                        0);
        scheduler.runFor(SECOND_NS);

        assertThat(TestNetworks.getActiveWires(simulation, diverse)).allMatch(simulation.fabric()::isUp);
    }

    /** The backups have a flow that was deleted since, and lack all others. */
    private Simulation startLadder() {
        Simulation simulation = Simulation.start(scheduler, createLadder(), DomainWrapper.NONE);
        installFlow(simulation, createFlow(1, 2 * NARROW_KBPS));
        simulation.cluster().getGroups().forEach(Group::saveBackup);
        simulation.getOperator().deleteFlow("flow-1");
        scheduler.runFor(5 * SECOND_NS);
        // New leaders give the deleted flow's segment labels to other legs.
        simulation.cluster().getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, SECOND_NS, false));
        simulation.quiescence().waitUntilResolved();
        installFlow(
                simulation,
                createFlow(2, 97).toBuilder().addDiversity(Diversity.LINK).build());
        installFlow(
                simulation,
                createFlow(3, 273).toBuilder()
                        .setBidirectional(true)
                        .setProtocol(IpProtocol.TCP)
                        .setPriority(7)
                        .build());
        installFlow(simulation, createLocalFlow(4, 0, 3, 100));
        scheduler.runFor(5 * SECOND_NS);
        return simulation;
    }

    private void loseDisks(Simulation simulation, String domainId, boolean hasOldDisks) {
        simulation.cluster().getGroup(domainId).loseDisks(hasOldDisks, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);
    }

    private static Host getSwitchHost(Simulation simulation, String domainId, int switchIndex) {
        return simulation
                .fabric()
                .getEndpointSwitch(getEndpointId(domainId, switchIndex))
                .getHost();
    }

    private static FlowSpec createLocalFlow(int port, int sourceIndex, int destinationIndex, int bandwidthKbps) {
        return createFlow(port, bandwidthKbps).toBuilder()
                .setSource(getEndpointId("a", sourceIndex))
                .setDestination(getEndpointId("a", destinationIndex))
                .build();
    }
}
