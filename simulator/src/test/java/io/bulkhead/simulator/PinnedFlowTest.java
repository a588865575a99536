package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.Reoptimize;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pinned flow returns to its own paths when they are repaired, and never takes any other. */
class PinnedFlowTest {
    /** In seed 578, two members of a diversity group lose a path each. */
    static LongStream listSeeds() {
        return LongStream.concat(
                LongStream.of(578), LongStream.rangeClosed(1, Long.getLong("bulkhead.operations.seeds", 40)));
    }

    /** The flows are placed during a drain, so that a new search would find shorter paths. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void flowsReturnToTheirPaths(long seed) {
        Scheduler scheduler = new Scheduler(seed, null);
        Network network = RandomNetwork.generate(scheduler, 2, 100);
        Simulation simulation = Simulation.start(scheduler, network, DomainWrapper.NONE);
        OperationsClient client = new OperationsClient(simulation);
        Link drained = scheduler.drawElement(network.links());
        String domain = network.isBoundary(drained)
                ? null
                : simulation.fabric().getSwitch(drained.a()).getDomain();
        Target target = new Target(Element.Kind.LINK, drained.id(), domain);
        client.setDrain(target, true);
        List<FlowSpec> flows = installPinnedFlows(simulation);
        client.setDrain(target, false);

        assertRestored(simulation, flows, seed % 4 == 0);
    }

    /** The flows are placed while a link is down, so that a new search would find shorter paths. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void flowsReturnToTheirPathsInRegions(long seed) {
        Scheduler scheduler = new Scheduler(seed, null);
        Network network = RandomNetwork.generate(scheduler, 3, 100);
        Simulation simulation = Simulation.start(
                scheduler,
                network,
                RandomNetwork.drawRegions(scheduler, network, 3),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        String downLink = scheduler.drawElement(network.links()).id();
        simulation.fabric().setLinkCut(downLink, true, 0);
        scheduler.runFor(SECOND_NS);
        List<FlowSpec> flows = installPinnedFlows(simulation);
        simulation.fabric().setLinkCut(downLink, false, 0);
        scheduler.runFor(5 * SECOND_NS);

        assertRestored(simulation, flows, seed % 4 == 0);
    }

    @Test
    void flowCanBePinnedWhileItsPathIsInspected() {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        AtomicBoolean isInspected = new AtomicBoolean();
        fixture.liar.getScript("b").commandFilter = commands -> {
            isInspected.compareAndSet(false, commands.getInspectionsCount() > 0);
            return commands.toBuilder().clearInspections().build();
        };
        fixture.cluster.getGroup("b").closeConnections();
        assertThat(fixture.measureMsUntil(isInspected::get)).isLessThan(10_000);

        fixture.putFlow(flow.toBuilder().setPinned(true), 5_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowsReturnAcrossRegions() {
        Simulation simulation = Simulation.start(
                new Scheduler(1, null),
                TestNetworks.createBranches(TestNetworks.WIDE_KBPS, TestNetworks.WIDE_KBPS),
                Map.of("a", "west", "b", "west", "c", "east", "d", "east", "e", "east"),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        List<FlowSpec> flows = installPinnedFlows(simulation);

        for (int count = 0; count < 4; count++) {
            assertRestored(simulation, flows, false);
        }
    }

    /** Release 0.2.0 stored no pinned legs, and empty disks have none either. */
    @ParameterizedTest
    @CsvSource({"a, a, a", "a, e, a", "a, e, b", "a, e, west"})
    void flowReturnsAfterAChildHasLostItsRecordsOfPinnedLegs(String source, String destination, String groupId) {
        NetworkBuilder builder = new NetworkBuilder();
        List<String> shortLinks = new ArrayList<>();
        List<String> longLinks = new ArrayList<>();
        List<Switch> switches = Stream.of("a", "b", "e")
                .flatMap(id -> builder.addDomain(id, 2).stream())
                .toList();
        for (int index = 1; index < switches.size(); index++) {
            Switch previous = switches.get(index - 1);
            shortLinks.add(builder.addLink(previous, switches.get(index), 100, TestNetworks.WIDE_KBPS, List.of()));
            longLinks.add(builder.addLink(previous, switches.get(index), 900, TestNetworks.WIDE_KBPS, List.of()));
        }
        ContainmentFixture fixture = new ContainmentFixture(
                builder.build(), groupId.equals("west") ? Map.of("a", "west", "b", "west", "e", "east") : Map.of());
        Fabric fabric = fixture.simulation.fabric();
        FlowSpec flow = ContainmentFixture.createFlow(1, source, destination).toBuilder()
                .setPinned(true)
                .build();
        shortLinks.forEach(link -> fabric.setLinkCut(link, true, 0));
        fixture.runForMs(1_000);
        fixture.installFlow(flow);
        List<Wire> expected = TestNetworks.getActiveWires(fixture.simulation, flow);
        shortLinks.forEach(link -> fabric.setLinkCut(link, false, 0));
        fixture.simulation.cluster().getGroup(groupId).loseDisks(false, 100 * MILLISECOND_NS);
        fixture.runForMs(10_000);

        longLinks.forEach(link -> fabric.setLinkCut(link, true, 0));
        fixture.runForMs(5_000);
        longLinks.forEach(link -> fabric.setLinkCut(link, false, 0));
        fixture.runForMs(10_000);

        assertThat(TestNetworks.getActiveWires(fixture.simulation, flow)).isEqualTo(expected);
    }

    @Test
    void flowReturnsToALongerPathOfATransitDomain() {
        ChainFixture fixture = new ChainFixture("200 a b e", "900 b b");

        assertThat(fixture.isForwarding(loseAndRepairLongerPath(fixture, false)))
                .isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowReturnsToAPathThatWasLostBeforeItsDomainLostItsDisks() {
        ChainFixture fixture = new ChainFixture("200 a b e", "900 b b");

        assertThat(fixture.isForwarding(loseAndRepairLongerPath(fixture, true))).isTrue();
    }

    /** No store has the links of the path any more, and no switch its entries. */
    @Test
    void flowWhosePathWasLostBeforeItsDomainLostItsDisksWaitsForAnOperator() {
        ChainFixture fixture = new ChainFixture("200 a b e", "900 b b");
        FlowSpec flow = loseAndRepairLongerPath(fixture, true);
        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.PINNED);

        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setCommand(OperationCommand.newBuilder()
                                        .setReoptimize(Reoptimize.newBuilder().addFlowIds(flow.getId()))),
                        reply -> {});
        fixture.runForMs(3_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** The flow is pinned to the longer of two parallel links in transit domain b. */
    private static FlowSpec loseAndRepairLongerPath(ChainFixture fixture, boolean losesDisks) {
        fixture.cutLink("b");
        fixture.runForMs(1_000);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setPinned(true), 1_000);
        checkState(fixture.isForwarding(flow));
        fixture.repairLink("b");
        fixture.cutLink("b-b");
        fixture.runForMs(5_000);
        checkState(fixture.getRecord(flow).getState() == FlowState.REFUSED);
        if (losesDisks) {
            fixture.cluster.getGroup("b").loseDisks(false, 100 * MILLISECOND_NS);
        }
        fixture.runForMs(10_000);

        fixture.repairLink("b-b");
        fixture.runForMs(30_000);
        return flow;
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "a, 1", "b, 0", "b, 1"})
    void diverseFlowTakesNoNewPathAfterItsRegionLosesItsDisks(String destinationDomain, int cutIndex) {
        NetworkBuilder builder = new NetworkBuilder();
        boolean isLocal = destinationDomain.equals("a");
        List<Switch> switches = isLocal
                ? builder.addDomain("a", 2)
                : List.of(
                        builder.addDomain("a", 1).get(0),
                        builder.addDomain("b", 1).get(0));
        List<String> links = Stream.of(100, 200, 900)
                .map(latencyUs ->
                        builder.addLink(switches.get(0), switches.get(1), latencyUs, TestNetworks.WIDE_KBPS, List.of()))
                .toList();
        builder.addLink(switches.get(1), builder.addDomain("e", 2).get(0), 100, TestNetworks.WIDE_KBPS, List.of());
        ContainmentFixture fixture = new ContainmentFixture(
                builder.build(),
                isLocal ? Map.of("a", "west", "e", "east") : Map.of("a", "west", "b", "west", "e", "east"));
        Simulation simulation = fixture.simulation;
        FlowSpec flow = TestNetworks.createFlow(1, 1_000).toBuilder()
                .setDestination(NetworkBuilder.getEndpointId(destinationDomain, isLocal ? 1 : 0))
                .setPinned(true)
                .addDiversity(Diversity.LINK)
                .build();
        fixture.installFlow(flow);
        Set<List<Wire>> expectedPaths = listPaths(simulation, flow);
        simulation.fabric().setLinkCut(links.get(cutIndex), true, 0);
        fixture.runForMs(5_000);
        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.REFUSED);

        simulation.cluster().getGroup("west").loseDisks(false, 100 * MILLISECOND_NS);
        fixture.runForMs(10_000);
        simulation.fabric().setLinkCut(links.get(cutIndex), false, 0);
        fixture.runForMs(15_000);

        assertThat(listPaths(simulation, flow)).containsExactlyInAnyOrderElementsOf(expectedPaths);
    }

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "b, false", "b, true"})
    void flowWithoutAPathTakesNoNewOneAfterItsRegionAndDomainLoseTheirDisks(
            String destinationDomain, boolean hasOldDisks) {
        NetworkBuilder builder = new NetworkBuilder();
        boolean isLocal = destinationDomain.equals("a");
        List<Switch> switches = isLocal
                ? builder.addDomain("a", 2)
                : List.of(
                        builder.addDomain("a", 1).get(0),
                        builder.addDomain("b", 1).get(0));
        String pinnedLink = builder.addLink(switches.get(0), switches.get(1), 100, TestNetworks.WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(1), 200, TestNetworks.WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), builder.addDomain("e", 2).get(0), 100, TestNetworks.WIDE_KBPS, List.of());
        ContainmentFixture fixture = new ContainmentFixture(
                builder.build(),
                isLocal ? Map.of("a", "west", "e", "east") : Map.of("a", "west", "b", "west", "e", "east"));
        Simulation simulation = fixture.simulation;
        List<Group> groups =
                Stream.of("west", "a").map(simulation.cluster()::getGroup).toList();
        groups.forEach(Group::saveBackup);
        FlowSpec flow = TestNetworks.createFlow(1, 1_000).toBuilder()
                .setDestination(NetworkBuilder.getEndpointId(destinationDomain, isLocal ? 1 : 0))
                .setPinned(true)
                .build();
        fixture.installFlow(flow);
        List<Wire> expectedWires = TestNetworks.getActiveWires(simulation, flow);
        simulation.fabric().setLinkCut(pinnedLink, true, 0);
        fixture.runForMs(5_000);

        groups.forEach(group -> group.loseDisks(hasOldDisks, 100 * MILLISECOND_NS));
        fixture.runForMs(10_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.PINNED);
        assertThat(fixture.deliversPacket(flow)).isFalse();
        simulation.fabric().setLinkCut(pinnedLink, false, 0);
        fixture.runForMs(15_000);
        assertThat(TestNetworks.getActiveWires(simulation, flow)).isEqualTo(expectedWires);
    }

    @Test
    void reoptimizationOverridesTheSearchForALostPath() {
        Simulation simulation =
                Simulation.start(new Scheduler(1, null), TestNetworks.createLadder(), DomainWrapper.NONE);
        FlowSpec flow =
                TestNetworks.createFlow(1, 1_000).toBuilder().setPinned(true).build();
        TestNetworks.installFlow(simulation, flow);
        simulation.cluster().getGroup("e").injectFault(Group.Fault.PAUSE, 400 * MILLISECOND_NS, true);
        simulation
                .fabric()
                .setLinkCut(
                        TestNetworks.getActiveWires(simulation, flow)
                                .get(0)
                                .link()
                                .id(),
                        true,
                        0);
        simulation.scheduler().runFor(100 * MILLISECOND_NS);

        assertThat(new OperationsClient(simulation)
                        .reoptimizeFlows(flow.getId())
                        .getMovedCount())
                .isEqualTo(1);
    }

    @Test
    void pathFromBeforeAJoinDoesNotLetMembersShareALink() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        List<String> links = Stream.of(100, 200)
                .map(latencyUs ->
                        builder.addLink(switches.get(0), switches.get(1), latencyUs, TestNetworks.WIDE_KBPS, List.of()))
                .toList();
        Simulation simulation = Simulation.start(new Scheduler(1, null), builder.build(), DomainWrapper.NONE);
        FlowSpec.Builder flow = TestNetworks.createFlow(1, 1_000).toBuilder()
                .setDestination(NetworkBuilder.getEndpointId("a", 1))
                .setPinned(true);
        TestNetworks.installFlow(
                simulation, flow.clone().setDiversityGroup("pair").build());
        TestNetworks.installFlow(simulation, flow.setId("flow-2").setPort(2).build());
        TestNetworks.installFlow(
                simulation, flow.setPinned(false).setDiversityGroup("pair").build());

        links.forEach(link -> simulation.fabric().setLinkCut(link, true, 0));
        simulation.scheduler().runFor(2_500 * MILLISECOND_NS);
        simulation.fabric().setLinkCut(links.get(0), false, 0);
        simulation.scheduler().runFor(10 * SECOND_NS);

        assertThat(Stream.of("flow-1", "flow-2").map(simulation.getOperator()::findState))
                .containsExactlyInAnyOrder(FlowState.INSTALLED, FlowState.REFUSED);
    }

    /** Release 0.3.0 also recorded the neighbours of a lost path from before a join. */
    @Test
    void pairFromAnEarlierReleaseDoesNotLetMembersShareALink() {
        checkState(countInstalledMembersOnOneLink(false) == 1);

        assertThat(countInstalledMembersOnOneLink(true))
                .as("the members on the link")
                .isOne();
    }

    /** The second flow joins the group from the first flow's link. Both links fail, and only that one returns. */
    private static long countInstalledMembersOnOneLink(boolean storesPairFromBeforeJoin) {
        ChainFixture fixture = new ChainFixture("200 a a");
        FlowSpec first =
                fixture.putFlow(fixture.createFlow("a", "a").setPinned(true).setDiversityGroup("pair"), 1_000);
        FlowSpec.Builder joining = fixture.createFlow("a", "a").setPinned(true);
        FlowSpec second = fixture.putFlow(joining, 1_000);
        // As PinnedPaths.computePairId, for two paths without a route.
        long pairId = Stream.of(first, second)
                .mapToLong(flow -> HashCommon.murmurHash3(
                        fixture.getRecord(flow).getPaths(0).getFirstLegId()))
                .sum();
        fixture.putFlow(joining.setPinned(false).setDiversityGroup("pair"), 2_000);
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        parent.injectFault(Group.Fault.KILL, SECOND_NS, true);
        if (storesPairFromBeforeJoin) {
            parent.editTable(LogBatch.FLOW_TABLE, value -> {
                FlowRecord record = LogBatch.parseValue(FlowRecord.parser(), value);
                return record.getSpec().getId().equals(second.getId())
                        ? record.toBuilder().addGroupPairIds(pairId).build().toByteString()
                        : value;
            });
        }
        fixture.runForMs(10_000);

        List.of("a", "a-a").forEach(fixture::cutLink);
        fixture.runForMs(2_500);
        fixture.repairLink("a");
        fixture.runForMs(10_000);
        return Stream.of(first, second).filter(fixture::isForwarding).count();
    }

    private static void assertRestored(Simulation simulation, List<FlowSpec> flows, boolean changesLeaders) {
        Scheduler scheduler = simulation.scheduler();
        List<Set<List<Wire>>> expected =
                flows.stream().map(flow -> listPaths(simulation, flow)).toList();
        List<Link> links = simulation.fabric().getNetwork().links();
        List<Link> cutLinks = List.of(scheduler.drawElement(links), scheduler.drawElement(links));

        cutLinks.forEach(link -> simulation.fabric().setLinkCut(link.id(), true, MILLISECOND_NS));
        scheduler.runFor(300 * MILLISECOND_NS);
        if (changesLeaders) {
            simulation.cluster().getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 0, false));
            scheduler.runFor(20 * SECOND_NS);
        }

        for (Link link : cutLinks) {
            simulation.fabric().setLinkCut(link.id(), false, MILLISECOND_NS);
            scheduler.runFor(10 * SECOND_NS);
            for (int index = 0; index < flows.size(); index++) {
                assertThat(listPaths(simulation, flows.get(index)))
                        .as(flows.get(index).toString().replace('\n', ' '))
                        .containsExactlyInAnyOrderElementsOf(expected.get(index).stream()
                                .filter(wires -> wires.stream().allMatch(simulation.fabric()::isUp))
                                .toList());
            }
        }
        assertThat(flows).allMatch(flow -> simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED);
    }

    private static List<FlowSpec> installPinnedFlows(Simulation simulation) {
        RandomRequests requests = new RandomRequests(simulation);
        for (int count = 0; count < 20; count++) {
            requests.createPinnedFlow();
        }
        simulation.scheduler().runFor(4 * SECOND_NS);
        List<FlowSpec> installed = new ArrayList<>();
        for (FlowSpec flow : requests.getFlows()) {
            if (simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED) {
                installed.add(flow);
            } else {
                simulation.getOperator().deleteFlow(flow.getId());
            }
        }
        return installed;
    }

    private static Set<List<Wire>> listPaths(Simulation simulation, FlowSpec flow) {
        return Stream.of(false, true)
                .map(followsStandby -> simulation.fabric().walkTables(FlowKey.of(flow), followsStandby))
                .filter(walk -> walk != null && walk.isComplete())
                .map(Walk::wires)
                .collect(Collectors.toSet());
    }
}
