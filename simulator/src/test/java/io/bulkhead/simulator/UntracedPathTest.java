package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.DrainProgress;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.Scope;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains, diversity groups and pinned flows beside paths that their group does not know, or knows only in part. */
class UntracedPathTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final NetworkBuilder builder = new NetworkBuilder();
    private final List<Switch> source = builder.addDomain("a", 3);
    private final Switch destination = builder.addDomain("e", 1).get(0);
    private final Switch transit = builder.addDomain("b", 1).get(0);

    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void linkOfAnUntracedPathIsNotDrainedAfterARestore(String absentId) {
        String direct = addLink(source.get(0), destination, 100);
        String used = addLink(source.get(0), transit, 100);
        Switch spare = builder.addDomain("c", 1).get(0);
        String unused = addLink(transit, spare, 100);
        addLink(transit, destination, 100);
        Simulation simulation = startSimulation(Map.of());
        installFlow(simulation, createSpec(1).build());
        getParent(simulation).saveBackup();
        setLinkCut(simulation, direct, true);

        simulation.cluster().getGroup(absentId).injectFault(Group.Fault.KILL, 20 * SECOND_NS, true);
        getParent(simulation).restoreBackup(SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        assertThat(listUntracedDomains(simulation, Element.Kind.LINK, unused)).isEmpty();
        assertThat(listUntracedDomains(simulation, Element.Kind.LINK, used)).isNotEmpty();
        assertThat(listUntracedDomains(simulation, Element.Kind.DOMAIN, "b")).containsExactly("b");
        assertThat(startDrain(simulation, Element.Kind.LINK, unused).getUnconfirmedDomainsList())
                .isEmpty();
        assertThat(startDrain(simulation, Element.Kind.LINK, used).getUnconfirmedDomainsList())
                .isNotEmpty();
        assertDrainEndsBlocked(simulation, Element.Kind.LINK, used);
        assertThat(listUntracedDomains(simulation, Element.Kind.LINK, used)).isEmpty();
    }

    /** The first flow's untraced path ends in the absent domain, and starts in the source domain of the second. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void absentDomainBlocksNoDrainOfAnUnrelatedLink(boolean hasRegions, boolean isInterior) {
        String direct = addLink(source.get(0), destination, 100);
        addLink(source.get(0), destination, 200);
        String interior = addLink(source.get(0), source.get(1), 100);
        addLink(source.get(0), source.get(1), 200);
        String boundary = addLink(source.get(1), transit, 100);
        addLink(source.get(1), transit, 200);
        addLink(source.get(1), source.get(2), 100);
        Simulation simulation = startSimulation(hasRegions ? Map.of("a", "west", "e", "west", "b", "east") : Map.of());
        installFlow(simulation, createSpec(1).build());
        FlowSpec flow = createSpec(2).setDestination(getEndpointId("b", 0)).build();
        installFlow(simulation, flow);
        getParent(simulation).saveBackup();
        setLinkCut(simulation, direct, true);
        simulation.cluster().getGroup("e").injectFault(Group.Fault.KILL, 200 * SECOND_NS, true);
        getParent(simulation).restoreBackup(SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        OperationsClient client = new OperationsClient(simulation);
        Target target = new Target(Element.Kind.LINK, isInterior ? interior : boundary, isInterior ? "a" : null);
        client.setDrain(target, true);

        assertThat(client.waitUntilDrained(target).getBlockedFlowsList()).isEmpty();
        assertThat(listActiveLinks(simulation.fabric(), flow)).hasSize(2).doesNotContain(target.id());
    }

    @Test
    void linkOfAnUntracedPathIsNotDrainedInARegionWithoutDisks() {
        String used = addLink(source.get(0), destination, 100);
        addLink(transit, destination, 100);
        Simulation simulation = startSimulation(Map.of("a", "west", "e", "west", "b", "east"));
        installFlow(simulation, createSpec(1).build());

        simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, 20 * SECOND_NS, true);
        simulation.cluster().getGroup("west").loseDisks(false, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        assertThat(startDrain(simulation, Element.Kind.LINK, used).getUnconfirmedDomainsList())
                .contains("west");
        assertDrainEndsBlocked(simulation, Element.Kind.LINK, used);
    }

    @Test
    void sharedSrlgIsNotDrainedBesideAnUnreadSwitch() {
        addLink(source.get(0), source.get(1), 100);
        addLink(source.get(1), source.get(2), 100, "duct");
        addLink(source.get(2), destination, 100);
        addLink(transit, destination, 100, "duct");
        Simulation simulation = startSimulation(Map.of());
        installFlow(simulation, createSpec(1).build());

        simulation.fabric().getSwitch(source.get(0).id()).getHost().setIsolated(true);
        simulation.cluster().getGroup("a").loseDisks(false, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        assertThat(listUntracedDomains(simulation, Element.Kind.SRLG, "duct")).containsExactly("a");
        assertThat(startDrain(simulation, Element.Kind.SRLG, "duct").getUnconfirmedDomainsList())
                .containsExactly("a");
        simulation.fabric().getSwitch(source.get(0).id()).getHost().setIsolated(false);
        assertDrainEndsBlocked(simulation, Element.Kind.SRLG, "duct");
    }

    @Test
    void knownFlowLeavesADrainedSharedSrlgBesideAnUnreadSwitch() {
        String drained = addLink(source.get(0), source.get(2), 100, "duct");
        String alternative = addLink(source.get(0), source.get(2), 500);
        addLink(source.get(0), source.get(1), 100);
        addLink(source.get(2), destination, 100);
        addLink(transit, destination, 100, "duct");
        Simulation simulation = startSimulation(Map.of());
        simulation.fabric().getSwitch(source.get(1).id()).getHost().setIsolated(true);
        simulation.cluster().getGroup("a").loseDisks(false, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);
        FlowSpec flow = createSpec(1).setDestination(getEndpointId("a", 2)).build();
        simulation.getOperator().putFlow(flow);
        scheduler.runFor(6 * SECOND_NS);
        checkState(listActiveLinks(simulation.fabric(), flow).equals(List.of(drained)));

        startDrain(simulation, Element.Kind.SRLG, "duct");
        scheduler.runFor(25 * SECOND_NS);

        assertThat(listActiveLinks(simulation.fabric(), flow)).containsExactly(alternative);
    }

    /** After the backup, the first member is deleted, and the second moves into its SRLG. */
    @Test
    void restoredMemberAvoidsTheLaterPathOfAnother() {
        addLink(source.get(0), destination, 100, "duct");
        String disjoint = addLink(source.get(0), destination, 200);
        String shared = addLink(transit, destination, 100, "duct");
        String slow = addLink(transit, destination, 5_000);
        // Without the checker, for which a restored flow is a lost delete.
        Fabric fabric = new Fabric(scheduler, builder.build());
        // With a record of its delete, the first member would be withheld.
        ScriptedLiar liar = new ScriptedLiar();
        liar.getScript("a").commandFilter =
                commands -> commands.toBuilder().clearDeletions().build();
        Cluster cluster = new Cluster(scheduler, fabric, Map.of(), liar, ParentMode.MODEL);
        FlowSpec first = createSpec(1).setDiversityGroup("group").build();
        FlowSpec second = createSpec(2)
                .setSource(getEndpointId("b", 0))
                .setDiversityGroup("group")
                .build();
        for (FlowSpec flow : List.of(first, second)) {
            cluster.getOperator().putFlow(flow);
            scheduler.runFor(6 * SECOND_NS);
        }
        cluster.getGroup(Network.PARENT_GROUP).saveBackup();
        cluster.getOperator().deleteFlow(first.getId());
        scheduler.runFor(6 * SECOND_NS);
        fabric.setLinkCut(slow, true, 0);
        scheduler.runFor(6 * SECOND_NS);

        cluster.getGroup("b").injectFault(Group.Fault.KILL, 10 * SECOND_NS, true);
        cluster.getGroup(Network.PARENT_GROUP).restoreBackup(SECOND_NS);
        scheduler.runFor(20 * SECOND_NS);

        checkState(listActiveLinks(fabric, second).equals(List.of(shared)));
        assertThat(listActiveLinks(fabric, first)).containsExactly(disjoint);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void memberIsRepairedWhileTheSourceOfAnotherIsAbsent(boolean isBidirectional, boolean hasRegions) {
        List<String> links = IntStream.rangeClosed(1, 3)
                .mapToObj(index -> addLink(source.get(0), source.get(1), 100 * index))
                .toList();
        addLink(source.get(1), source.get(2), 100);
        addLink(source.get(2), destination, 100);
        addLink(transit, destination, 100);
        Simulation simulation = startSimulation(hasRegions ? Map.of("a", "west", "e", "east", "b", "east") : Map.of());
        FlowSpec local = createSpec(1)
                .setDestination(getEndpointId("a", 1))
                .setBidirectional(isBidirectional)
                .setDiversityGroup("group")
                .build();
        installFlow(simulation, local);
        installFlow(
                simulation,
                createSpec(2)
                        .setSource(getEndpointId("b", 0))
                        .setDiversityGroup("group")
                        .build());
        getParent(simulation).saveBackup();
        simulation.cluster().getGroup(hasRegions ? "east" : "b").injectFault(Group.Fault.KILL, 35 * SECOND_NS, true);
        getParent(simulation).restoreBackup(SECOND_NS);
        scheduler.runFor(15 * SECOND_NS);

        for (int index = 0; index < 2; index++) {
            simulation.fabric().setLinkCut(links.get(index), true, 0);
            scheduler.runFor(2 * SECOND_NS);
            assertThat(listActiveLinks(simulation.fabric(), local)).containsExactly(links.get(index + 1));
            scheduler.runFor(4 * SECOND_NS);
            assertThat(simulation.getOperator().findState(local.getId())).isEqualTo(FlowState.REFUSED);
        }

        scheduler.runFor(20 * SECOND_NS);
        assertThat(simulation.getOperator().findState(local.getId())).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void memberLeavesASharedSrlgAfterAFailoverDuringItsRepair() {
        assertMemberLeavesSharedSrlg(true);
    }

    @Test
    void repairedMemberLeavesASharedSrlgAfterAFailover() {
        assertMemberLeavesSharedSrlg(false);
    }

    /** The first member is repaired into the SRLG that the second has entered since the backup, while domain b is absent. */
    private void assertMemberLeavesSharedSrlg(boolean isFailoverDuringRepair) {
        String firstCut = addLink(source.get(0), destination, 100);
        String firstShared = addLink(source.get(0), destination, 200, "duct");
        String disjoint = addLink(source.get(0), destination, 300);
        String secondCut = addLink(transit, destination, 100);
        String secondShared = addLink(transit, destination, 200, "duct");
        // Without the checker, whose Violation is an AssertionError too.
        ScriptedLiar wrapper = new ScriptedLiar();
        Fabric fabric = new Fabric(scheduler, builder.build());
        Cluster cluster = new Cluster(scheduler, fabric, Map.of(), wrapper, ParentMode.MODEL);
        Group parent = cluster.getGroup(Network.PARENT_GROUP);
        FlowSpec first = createSpec(1).setDiversityGroup("group").build();
        FlowSpec second = createSpec(2)
                .setSource(getEndpointId("b", 0))
                .setDiversityGroup("group")
                .build();
        for (FlowSpec flow : List.of(first, second)) {
            cluster.getOperator().putFlow(flow);
            scheduler.runFor(6 * SECOND_NS);
        }
        parent.saveBackup();
        fabric.setLinkCut(secondCut, true, 0);
        scheduler.runFor(6 * SECOND_NS);
        cluster.getGroup("b").injectFault(Group.Fault.KILL, 35 * SECOND_NS, true);
        parent.restoreBackup(SECOND_NS);
        scheduler.runFor(15 * SECOND_NS);
        long restoredTerm = cluster.getOperator().getLeadership().getTerm();

        ScriptedLiar.Script script = wrapper.getScript("a");
        script.commandFilter = commands -> {
            if (isFailoverDuringRepair && commands.getIngressesCount() > 0) {
                script.commandFilter = UnaryOperator.identity();
                parent.injectFault(Group.Fault.KILL, SECOND_NS, false);
            }
            return commands;
        };
        fabric.setLinkCut(firstCut, true, 0);
        scheduler.runFor(5 * SECOND_NS);
        if (!isFailoverDuringRepair) {
            parent.injectFault(Group.Fault.KILL, SECOND_NS, false);
        }
        scheduler.runFor(5 * SECOND_NS);
        checkState(cluster.getOperator().getLeadership().getTerm() > restoredTerm);
        checkState(listActiveLinks(fabric, first).equals(List.of(firstShared)));
        scheduler.runFor(60 * SECOND_NS);

        checkState(listActiveLinks(fabric, second).equals(List.of(secondShared)));
        assertThat(listActiveLinks(fabric, first)).containsExactly(disjoint);
    }

    @Test
    void pinnedMemberGetsAPathWhileTheSourceOfAnotherIsAbsent() {
        assertThat(isMemberForwardingAfterRestore(true, true)).isTrue();
    }

    @Test
    void newMemberGetsAPathWhileTheSourceOfAnotherIsAbsent() {
        assertThat(isMemberForwardingAfterRestore(false, true)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinnedOrNewMemberGetsAPathAfterARestore(boolean isPinned) {
        assertThat(isMemberForwardingAfterRestore(isPinned, false)).isTrue();
    }

    /** After the restore, a pinned member's only link fails and recovers, or a new member is put. */
    private boolean isMemberForwardingAfterRestore(boolean isPinned, boolean isOtherSourceAbsent) {
        String link = addLink(source.get(0), destination, 100);
        addLink(transit, destination, 100);
        // Without the checker, whose Violation is an AssertionError too.
        Fabric fabric = new Fabric(scheduler, builder.build());
        Cluster cluster = new Cluster(scheduler, fabric, Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        FlowSpec member =
                createSpec(1).setPinned(isPinned).setDiversityGroup("group").build();
        FlowSpec other = createSpec(2)
                .setSource(getEndpointId("b", 0))
                .setDiversityGroup("group")
                .build();
        for (FlowSpec flow : isPinned ? List.of(other, member) : List.of(other)) {
            cluster.getOperator().putFlow(flow);
            scheduler.runFor(6 * SECOND_NS);
            checkState(cluster.getOperator().findState(flow.getId()) == FlowState.INSTALLED);
        }
        cluster.getGroup(Network.PARENT_GROUP).saveBackup();
        cluster.getGroup("b").injectFault(Group.Fault.KILL, (isOtherSourceAbsent ? 200 : 5) * SECOND_NS, true);
        cluster.getGroup(Network.PARENT_GROUP).restoreBackup(SECOND_NS);
        scheduler.runFor(15 * SECOND_NS);

        if (isPinned) {
            fabric.setLinkCut(link, true, 0);
            scheduler.runFor(6 * SECOND_NS);
            fabric.setLinkCut(link, false, 0);
        } else {
            cluster.getOperator().putFlow(member);
        }
        scheduler.runFor(60 * SECOND_NS);
        Walk walk = fabric.walkTables(FlowKey.of(member), false);
        return walk != null && walk.isComplete();
    }

    /** After the backup, the second member moves into the SRLG of the first one's shortest alternative. */
    @Test
    void drainMovesNoMemberOntoTheUnknownPathOfAnother() {
        String drained = addLink(source.get(0), destination, 100);
        addLink(source.get(0), destination, 200, "duct");
        String disjoint = addLink(source.get(0), destination, 300);
        String cut = addLink(transit, destination, 100);
        addLink(transit, destination, 200, "duct");
        Simulation simulation = startSimulation(Map.of());
        FlowSpec first = createSpec(1).setDiversityGroup("group").build();
        installFlow(simulation, first);
        installFlow(
                simulation,
                createSpec(2)
                        .setSource(getEndpointId("b", 0))
                        .setDiversityGroup("group")
                        .build());
        getParent(simulation).saveBackup();
        setLinkCut(simulation, cut, true);
        simulation.cluster().getGroup("b").injectFault(Group.Fault.KILL, 20 * SECOND_NS, true);
        getParent(simulation).restoreBackup(SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        startDrain(simulation, Element.Kind.LINK, drained);
        scheduler.runFor(25 * SECOND_NS);

        assertThat(listActiveLinks(simulation.fabric(), first)).containsExactly(disjoint);
    }

    /** No member of the group crosses the absent domain, which has only a flow of its own. */
    @Test
    void memberIsRepairedBesideAnAbsentDomainOfARegionWithoutDisks() {
        List<String> links = addParallelLinks(2);
        addLink(source.get(1), source.get(2), 100);
        addLink(source.get(0), source.get(1), 100);
        addLink(transit, destination, 100);
        Simulation simulation = startSimulation(Map.of("a", "west", "b", "west", "e", "east"));
        FlowSpec flow = createSpec(1).setDiversityGroup("group").build();
        installFlow(simulation, flow);
        installFlow(
                simulation,
                createSpec(2)
                        .setSource(getEndpointId("a", 1))
                        .setDestination(getEndpointId("a", 2))
                        .setDiversityGroup("group")
                        .build());
        installFlow(simulation, createSpec(3).setSource(getEndpointId("b", 0)).build());
        simulation.cluster().getGroup("b").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        simulation.cluster().getGroup("west").loseDisks(false, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);

        setLinkCut(simulation, links.get(0), true);

        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.INSTALLED);
        assertThat(listActiveLinks(simulation.fabric(), flow)).containsExactly(links.get(1));
    }

    @Test
    void pinnedFlowRegainsAStandbyThatARestoreHasForgotten() {
        List<String> links = addParallelLinks(4);
        Simulation simulation = startSimulation(Map.of());
        links.subList(0, 2).forEach(link -> setLinkCut(simulation, link, true));
        FlowSpec flow =
                createSpec(1).setPinned(true).addDiversity(Diversity.LINK).build();
        installFlow(simulation, flow);
        links.subList(0, 2).forEach(link -> setLinkCut(simulation, link, false));
        getParent(simulation).saveBackup();
        new OperationsClient(simulation).reoptimizeFlows(flow.getId());
        setLinkCut(simulation, links.get(1), true);

        getParent(simulation).restoreBackup(SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);
        setLinkCut(simulation, links.get(1), false);

        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.INSTALLED);
        assertThat(listActiveLinks(simulation.fabric(), flow)).containsExactly(links.get(0));
    }

    /** The flows are at different steps of their updates when the link is cut. */
    @ParameterizedTest
    @CsvSource({
        "0, false, false",
        "1, false, false",
        "0, true, false",
        "1, true, false",
        "0, false, true",
        "1, false, true"
    })
    void pinnedFlowsRegainAPathThatFailedDuringTheirInstallation(
            int linkIndex, boolean isBidirectional, boolean hasRegions) {
        String link = addParallelLinks(2).get(linkIndex);
        Simulation simulation = startSimulation(hasRegions ? Map.of("a", "west", "e", "west", "b", "east") : Map.of());
        List<FlowSpec> flows = IntStream.rangeClosed(1, 60)
                .mapToObj(port -> createSpec(port)
                        .setPinned(true)
                        .setBidirectional(isBidirectional)
                        .addDiversity(Diversity.LINK)
                        .build())
                .toList();
        for (List<FlowSpec> batch : Lists.partition(flows, 20)) {
            for (FlowSpec flow : batch) {
                simulation.getOperator().putFlow(flow);
                scheduler.runFor(3 * MILLISECOND_NS);
            }
            setLinkCut(simulation, link, true);
            setLinkCut(simulation, link, false);
        }

        assertThat(flows)
                .map(flow -> simulation.getOperator().findState(flow.getId()))
                .containsOnly(FlowState.INSTALLED);
    }

    private Simulation startSimulation(Map<String, String> regionIds) {
        return Simulation.start(scheduler, builder.build(), regionIds, DomainWrapper.NONE, ParentMode.MODEL);
    }

    private DrainProgress startDrain(Simulation simulation, Element.Kind kind, String id) {
        OperationsClient client = new OperationsClient(simulation);
        Target target = new Target(kind, id, null);
        client.setDrain(target, true);
        scheduler.runFor(2 * SECOND_NS);
        return client.sendQuery(OperationQuery.newBuilder()
                        .setGetDrainProgress(Scope.newBuilder().setElement(target.toElement())))
                .getDrainProgress();
    }

    private static List<String> listUntracedDomains(Simulation simulation, Element.Kind kind, String id) {
        return new OperationsClient(simulation)
                .assessCut(new Target(kind, id, null))
                .getUntracedDomainsList();
    }

    private static void assertDrainEndsBlocked(Simulation simulation, Element.Kind kind, String id) {
        assertThat(new OperationsClient(simulation)
                        .waitUntilDrained(new Target(kind, id, null))
                        .getBlockedFlowsList())
                .hasSize(1);
    }

    private void setLinkCut(Simulation simulation, String linkId, boolean isCut) {
        simulation.fabric().setLinkCut(linkId, isCut, 0);
        scheduler.runFor(6 * SECOND_NS);
    }

    private List<String> addParallelLinks(int linkCount) {
        return IntStream.rangeClosed(1, linkCount)
                .mapToObj(index -> addLink(source.get(0), destination, 1_000 * index))
                .toList();
    }

    private String addLink(Switch from, Switch to, int latencyUs, String... srlgs) {
        return builder.addLink(from, to, latencyUs, WIDE_KBPS, List.of(srlgs));
    }

    private static Group getParent(Simulation simulation) {
        return simulation.cluster().getGroup(Network.PARENT_GROUP);
    }

    private static List<String> listActiveLinks(Fabric fabric, FlowSpec flow) {
        return Objects.requireNonNull(fabric.walkTables(FlowKey.of(flow), false)).wires().stream()
                .map(wire -> wire.link().id())
                .toList();
    }

    private static FlowSpec.Builder createSpec(int port) {
        return createFlow(port, 100).toBuilder().setDestination(getEndpointId("e", 0));
    }
}
