package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.BlockedFlow;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.CutAssessment;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LegDescription;
import io.bulkhead.protocol.LegIds;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Placement;
import io.bulkhead.protocol.ProbedPath;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a test cuts a link, the checker accepts no lost packet, and never an interior ID at the parent. */
class OperationsTest {
    private static final Target DOMAIN_B = new Target(Element.Kind.DOMAIN, "b", null);
    private static final Target LINK_IN_B = new Target(Element.Kind.LINK, "interior-b0-b1.1", "b");
    private static final Target LINK_IN_A = new Target(Element.Kind.LINK, "interior-a0-a1.9", "a");

    private Simulation simulation = startSimulation(1);
    private OperationsClient client = new OperationsClient(simulation);

    /** Domains b, c and d join a to e, with increasing latency. Domain a is a triangle, and e one switch pair. */
    private static Simulation startSimulation(long seed) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 3);
        List<Switch> destination = builder.addDomain("e", 2);
        for (int index = 1; index <= 3; index++) {
            String id = TestNetworks.DOMAINS.get(index);
            List<Switch> transit = builder.addDomain(id, 2);
            builder.addLink(source.get(0), transit.get(0), 500, WIDE_KBPS, List.of());
            builder.addLink(
                    transit.get(0),
                    transit.get(1),
                    500 * index,
                    WIDE_KBPS,
                    List.of("private-" + id, "duct-" + index % 2));
            builder.addLink(transit.get(1), destination.get(1), 500, WIDE_KBPS, List.of());
        }
        builder.addLink(source.get(0), source.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(source.get(0), source.get(2), 100, WIDE_KBPS, List.of());
        builder.addLink(source.get(2), source.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, WIDE_KBPS, List.of());
        Simulation started = Simulation.start(
                new Scheduler(seed, null), builder.build(), new CommandFilter((domainId, commands) -> commands));
        started.checker().setPacketInterval(5 * MILLISECOND_NS);
        return started;
    }

    static List<Target> listElementsOfB() {
        return List.of(
                DOMAIN_B,
                LINK_IN_B,
                new Target(Element.Kind.LINK, "a0-b0.0", null),
                new Target(Element.Kind.SRLG, "duct-1", null),
                new Target(Element.Kind.SRLG, "private-b", "b"),
                new Target(Element.Kind.SWITCH, "interior-b1", "b"));
    }

    @ParameterizedTest
    @MethodSource("listElementsOfB")
    void drainMovesFlowsAndSurvivesFailovers(Target target) {
        FlowSpec first = installSpec(createFlow(1, 1_000).toBuilder());
        client.setDrain(target, true);

        assertThat(client.waitUntilDrained(target).getBlockedFlowsList()).isEmpty();
        assertThat(findTransitDomain(first)).isEqualTo("c");
        assertThat(getRecord(first).getCause()).isEqualTo(ChangeCause.MAINTENANCE);

        simulation.cluster().getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, SECOND_NS, true));
        simulation.quiescence().waitUntilResolved();
        FlowSpec second = installSpec(createFlow(2, 1_000).toBuilder());
        assertThat(findTransitDomain(second)).isEqualTo("c");
        assertThat(client.reoptimizeFlows().getUnchangedCount()).isEqualTo(2);

        simulation.quiescence().waitUntilResolved();
        client.setDrain(target, false);
        simulation.scheduler().runFor(2 * SECOND_NS);
        assertThat(client.reoptimizeFlows(first.getId()).getMovedCount()).isEqualTo(1);
        assertThat(List.of(findTransitDomain(first), findTransitDomain(second))).containsExactly("b", "c");
        deleteFlows(first, second);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void drainCompletesWhenLeaderFailsDuringMoves(int seed) {
        simulation = startSimulation(seed);
        client = new OperationsClient(simulation);
        FlowSpec plain = installSpec(createFlow(1, 1_000).toBuilder());
        FlowSpec diverse = installSpec(createFlow(2, 1_000).toBuilder().addDiversity(Diversity.DOMAIN));

        client.setDrain(DOMAIN_B, true);
        simulation.scheduler().runFor(simulation.scheduler().getRandom().nextLong(60 * MILLISECOND_NS));
        String groupId = List.of("parent", "a", "c", "e").get(seed % 4);
        simulation.cluster().getGroup(groupId).injectFault(Group.Fault.KILL, SECOND_NS, false);
        simulation.scheduler().runFor(3 * SECOND_NS);

        assertThat(client.waitUntilDrained(DOMAIN_B).getBlockedFlowsList()).isEmpty();
        simulation.quiescence().waitUntilResolved();
        assertThat(List.of(findTransitDomain(plain), findTransitDomain(diverse)))
                .doesNotContain("b");
        deleteFlows(plain, diverse);
    }

    @Test
    void drainListsFlowsThatCannotMoveAndLeavesThemInstalled() {
        FlowSpec tight = installSpec(createFlow(1, 1_000).toBuilder().setMaxLatencyUs(1_600));
        FlowSpec pinned = installSpec(createFlow(2, 1_000).toBuilder().setPinned(true));
        FlowSpec ending = installSpec(createFlow(3, 1_000).toBuilder().setDestination(getEndpointId("b", 0)));
        long sequence = getRecord(tight).getSequence();

        client.setDrain(DOMAIN_B, true);

        assertThat(client.waitUntilDrained(DOMAIN_B).getBlockedFlowsList())
                .extracting(BlockedFlow::getId, flow -> flow.getRefusal().getReason())
                .containsExactlyInAnyOrder(
                        tuple(tight.getId(), RefusalReason.LATENCY_BOUND),
                        tuple(pinned.getId(), RefusalReason.PINNED),
                        tuple(ending.getId(), RefusalReason.NO_PATH));
        assertThat(getRecord(tight).getSequence()).isEqualTo(sequence);
        assertThat(client.reoptimizeFlows(pinned.getId()).getMovedCount()).isEqualTo(1);
        assertThat(findTransitDomain(pinned)).isEqualTo("c");
        deleteFlows(tight, pinned, ending);
    }

    @Test
    void drainAndReoptimizationMoveLocalFlow() {
        FlowSpec local = installSpec(createLocalFlow(1));
        FlowSpec diverse = installSpec(createLocalFlow(2).addDiversity(Diversity.LINK));

        client.setDrain(LINK_IN_A, true);
        assertThat(client.waitUntilDrained(LINK_IN_A).getBlockedFlowsList())
                .extracting(BlockedFlow::getId)
                .containsExactly(diverse.getId());
        assertThat(getActiveWires(simulation, local)).hasSize(2);

        client.setDrain(LINK_IN_A, false);
        assertThat(client.reoptimizeFlows().getMovedCount()).isEqualTo(1);
        assertThat(getActiveWires(simulation, local)).hasSize(1);
        deleteFlows(local, diverse);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void drainActivatesTheStandbyOfAFlowThatCannotMove(boolean isPinned, boolean isBidirectional) {
        FlowSpec remote = installSpec(createFlow(1, 1_000).toBuilder()
                .setMaxLatencyUs(2_100)
                .addDiversity(Diversity.LINK)
                .setPinned(isPinned)
                .setBidirectional(isBidirectional));
        FlowSpec local = installSpec(createLocalFlow(2)
                .addDiversity(Diversity.LINK)
                .setPinned(isPinned)
                .setBidirectional(isBidirectional));

        for (Target target : List.of(LINK_IN_A, LINK_IN_B)) {
            client.setDrain(target, true);
            assertThat(client.waitUntilDrained(target).getBlockedFlowsList()).hasSize(1);
        }

        assertThat(findTransitDomain(remote)).isEqualTo("c");
        assertThat(getActiveWires(simulation, local)).hasSize(2);
        assertThat(List.of(remote, local))
                .map(spec -> getRecord(spec).getState())
                .containsOnly(FlowState.INSTALLED);
        deleteFlows(remote, local);
    }

    @Test
    void pinnedFlowsOnlySwitchOverUntilNamed() {
        FlowSpec single = installSpec(createFlow(1, 1_000).toBuilder().setPinned(true));
        FlowSpec diverse =
                installSpec(createFlow(2, 1_000).toBuilder().setPinned(true).addDiversity(Diversity.LINK));
        FlowSpec local = installSpec(createLocalFlow(3).setPinned(true));
        FlowSpec localDiverse = installSpec(createLocalFlow(4).setPinned(true).addDiversity(Diversity.LINK));
        List<FlowSpec> specs = List.of(single, diverse, local, localDiverse);

        setCut(LINK_IN_A.id(), true);
        setCut(LINK_IN_B.id(), true);
        simulation.scheduler().runFor(8 * SECOND_NS);

        assertThat(client.reoptimizeFlows().getSkippedCount()).isEqualTo(4);
        assertThat(specs).map(spec -> getRecord(spec).getRefusal().getReason()).containsOnly(RefusalReason.PINNED);
        assertThat(specs).map(spec -> getRecord(spec).getPathsCount()).containsExactly(0, 1, 0, 1);

        assertThat(client.reoptimizeFlows(diverse.getId(), local.getId()).getMovedCount())
                .isEqualTo(2);
        setCut(LINK_IN_A.id(), false);
        installSpec(single.toBuilder().setPriority(1));
        assertThat(specs).map(spec -> getRecord(spec).getState()).containsOnly(FlowState.INSTALLED);
    }

    @Test
    void dryRunChangesNothing() {
        long tableChangeCount = simulation.checker().getTableChangeCount();

        assertThat(placeFlow(createFlow(1, 1_000).toBuilder().addDiversity(Diversity.LINK))
                        .getPathsList())
                .extracting(PathRecord::getLatencyUs)
                .containsExactly(1_500, 2_000);
        assertThat(placeFlow(createLocalFlow(1)).getPathsList())
                .extracting(PathRecord::getLatencyUs)
                .containsExactly(100);
        assertThat(placeFlow(createFlow(1, 1_000).toBuilder().setMaxLatencyUs(1_000))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("least latency is 1.5 ms, bound is 1 ms");

        assertThat(simulation.checker().getTableChangeCount()).isEqualTo(tableChangeCount);
        simulation.quiescence().waitUntilEmpty();
    }

    @Test
    void assessmentPredictsCut() {
        FlowSpec plain = installSpec(createFlow(1, 1_000).toBuilder());
        FlowSpec tight = installSpec(createFlow(2, 1_000).toBuilder().setMaxLatencyUs(1_600));
        FlowSpec diverse = installSpec(
                createFlow(3, 1_000).toBuilder().setMaxLatencyUs(2_100).addDiversity(Diversity.LINK));
        FlowSpec local = installSpec(createLocalFlow(4).setMaxLatencyUs(150));

        assertThat(client.assessCut(LINK_IN_A).getStrandedFlowsList()).containsExactly(local.getId());
        assertThat(client.assessCut(LINK_IN_B))
                .isEqualTo(client.assessCut(DOMAIN_B))
                .isEqualTo(CutAssessment.newBuilder()
                        .addReroutedFlows(plain.getId())
                        .addStrandedFlows(tight.getId())
                        .addDegradedFlows(diverse.getId())
                        .build());

        setCut(LINK_IN_B.id(), true);
        simulation.quiescence().waitUntilResolved();
        assertThat(List.of(plain, tight, diverse))
                .extracting(
                        spec -> getRecord(spec).getState(),
                        spec -> getRecord(spec).getPathsCount())
                .containsExactly(
                        tuple(FlowState.INSTALLED, 1), tuple(FlowState.REFUSED, 0), tuple(FlowState.REFUSED, 1));
    }

    @Test
    void traceDeliversProbeAndNamesSwitches() {
        FlowSpec spec = installSpec(createFlow(1, 1_000).toBuilder());

        ProbedPath probed = client.sendQuery(OperationQuery.newBuilder().setProbeFlow(spec.getId()))
                .getProbes()
                .getPaths(0);
        LegIds.Builder legIds =
                LegIds.newBuilder().addIds(probed.getPath().getRoute().getLegIds(0));

        assertThat(probed.getResult()).isEqualTo(ProbedPath.Result.DELIVERED);
        LegDescription leg = client.askDomain("b", InteriorRequest.newBuilder().setDescribeLegs(legIds))
                .getLegs(0);
        assertThat(leg.getSwitchesList()).containsExactly("interior-b0", "interior-b1");
        assertThat(leg.getSrlgsList()).containsExactly("private-b", "duct-1");
    }

    private static FlowSpec.Builder createLocalFlow(int port) {
        return createFlow(port, 1_000).toBuilder().setDestination(getEndpointId("a", 1));
    }

    private FlowSpec installSpec(FlowSpec.Builder builder) {
        FlowSpec spec = builder.build();
        installFlow(simulation, spec);
        return spec;
    }

    private void deleteFlows(FlowSpec... specs) {
        List.of(specs).forEach(spec -> simulation.getOperator().deleteFlow(spec.getId()));
        simulation.quiescence().waitUntilEmpty();
    }

    private Placement placeFlow(FlowSpec.Builder spec) {
        return client.sendQuery(OperationQuery.newBuilder().setPlaceFlow(spec)).getPlacement();
    }

    private void setCut(String linkId, boolean isCut) {
        simulation.fabric().setLinkCut(linkId, isCut, MILLISECOND_NS);
    }

    private FlowRecord getRecord(FlowSpec spec) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(spec.getId()));
    }

    private String findTransitDomain(FlowSpec spec) {
        return getActiveWires(simulation, spec).get(1).from().getDomain();
    }
}
