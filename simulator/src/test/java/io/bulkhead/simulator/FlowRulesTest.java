package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createBranches;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Placement;
import io.bulkhead.protocol.ReoptimizationProgress;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Bidirectional and grouped flows over the three parallel transit domains b, c and d. */
class FlowRulesTest {
    private static final FlowSpec BIDIRECTIONAL = createFlow(1, NARROW_KBPS).toBuilder()
            .setSource(NetworkBuilder.getEndpointId("a", 1))
            .setDestination(NetworkBuilder.getEndpointId("e", 0))
            .setBidirectional(true)
            .build();
    private static final FlowSpec PROTECTED =
            BIDIRECTIONAL.toBuilder().addDiversity(Diversity.LINK).build();

    private final Scheduler scheduler = new Scheduler(1, null);

    @Test
    void avoidsLinkThatIsFullInReverseDirectionOnly() {
        Simulation simulation = Simulation.start(scheduler, createBranches(NARROW_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        FlowSpec opposite = createFlow(2, NARROW_KBPS).toBuilder()
                .setSource(BIDIRECTIONAL.getDestination())
                .setDestination(BIDIRECTIONAL.getSource())
                .build();
        installFlow(simulation, opposite);

        installFlow(simulation, BIDIRECTIONAL);

        assertThat(listBranches(simulation, opposite)).containsExactly("b");
        assertThat(listBranches(simulation, BIDIRECTIONAL)).containsExactly("c", "c");
    }

    @Test
    void switchesBothDirectionsToStandbyWithoutParent() {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        installFlow(simulation, PROTECTED);
        simulation.cluster().getGroup("parent").injectFault(Fault.KILL, 3 * SECOND_NS, true);

        cutBranch(simulation, "b");
        scheduler.runFor(SECOND_NS);

        assertThat(listBranches(simulation, PROTECTED)).containsExactly("c", "c");
        simulation.quiescence().waitUntilResolved();
        assertThat(getRecord(simulation, PROTECTED).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void movesForwardDirectionWhenOnlyReverseRouteFailsAndNoPartnerExists() {
        Queue<Hop> injectedHops = new ArrayDeque<>();
        List<Hop> hops = new ArrayList<>();
        CommandFilter filter = new CommandFilter((domainId, commands) -> {
            if (!domainId.equals("b")) {
                return commands;
            }
            hops.addAll(commands.getHopsList());
            // After the first installation, b answers no Reserve.
            Commands.Builder filtered =
                    hops.isEmpty() ? commands.toBuilder() : commands.toBuilder().clearReserves();
            return (injectedHops.isEmpty() ? filtered : filtered.addHops(injectedHops.remove())).build();
        });
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), filter);
        cutBranch(simulation, "d");
        installFlow(simulation, PROTECTED);
        assertThat(listBranches(simulation, PROTECTED)).containsExactly("b", "b");
        simulation.fabric().getDomainSwitches("b").forEach(SwitchNode::markCompromised);

        // A domain fails a route whose hop changes its leg. The second hop is the reverse direction's.
        injectedHops.add(hops.get(1).toBuilder().setLegId(1).build());
        scheduler.runFor(3 * SECOND_NS);

        assertThat(listBranches(simulation, PROTECTED)).containsExactly("c", "c");
        assertThat(getRecord(simulation, PROTECTED).getState()).isNotEqualTo(FlowState.INSTALLED);
    }

    @Test
    void refusesMemberWithoutDisjointPathAndMovesNoOther() {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        List<FlowSpec> members = List.of(createMember(1), createMember(2), createMember(3));
        members.forEach(member -> installFlow(simulation, member));

        cutBranch(simulation, "b");
        simulation.quiescence().waitUntilResolved();

        FlowRecord refused = getRecord(simulation, members.get(0));
        assertThat(refused.getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
        assertThat(refused.getRefusal().getDetail()).contains("diversity_group line-7");
        assertThat(listBranches(simulation, members.get(1))).containsExactly("c");
        assertThat(listBranches(simulation, members.get(2))).containsExactly("d");

        simulation.getOperator().deleteFlow(members.get(2).getId());
        simulation.quiescence().waitUntilResolved();

        assertThat(listBranches(simulation, members.get(0))).containsExactly("d");
    }

    @Test
    void separatesInstalledFlowsThatJoinGroupTogether() {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        List<FlowSpec> members = List.of(createMember(1), createMember(2), createMember(3));
        members.forEach(member ->
                installFlow(simulation, member.toBuilder().clearDiversityGroup().build()));

        members.forEach(simulation.getOperator()::putFlow);
        simulation.quiescence().waitUntilResolved();

        assertThat(members)
                .flatMap(member -> listBranches(simulation, member))
                .containsExactlyInAnyOrder("b", "c", "d");
    }

    @Test
    void drainAndReoptimizationMoveBothDirectionsAndKeepGroupDisjoint() {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        OperationsClient client = new OperationsClient(simulation);
        OperationsClient.Target target = new OperationsClient.Target(Element.Kind.DOMAIN, "b", null);
        FlowSpec first = createMember(1).toBuilder().setBidirectional(true).build();
        FlowSpec second = createMember(2).toBuilder().setBidirectional(true).build();
        installFlow(simulation, first);
        installFlow(simulation, second);

        client.setDrain(target, true);

        assertThat(client.waitUntilDrained(target).getBlockedFlowsList()).isEmpty();
        simulation.quiescence().waitUntilResolved();
        assertThat(listBranches(simulation, first)).containsExactly("d", "d");
        assertThat(listBranches(simulation, second)).containsExactly("c", "c");

        client.setDrain(target, false);
        ReoptimizationProgress progress = client.reoptimizeFlows();

        assertThat(List.of(progress.getMovedCount(), progress.getUnchangedCount(), progress.getSkippedCount()))
                .containsExactly(1, 1, 0);
        simulation.quiescence().waitUntilResolved();
        assertThat(listBranches(simulation, first)).containsExactly("b", "b");
    }

    @Test
    void dryRunAvoidsGroupAndHoldsNeitherDirection() {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), DomainWrapper.NONE);
        installFlow(simulation, createMember(1));

        Placement placement = new OperationsClient(simulation)
                .sendQuery(OperationQuery.newBuilder()
                        .setPlaceFlow(createMember(2).toBuilder().setBidirectional(true)))
                .getPlacement();

        assertThat(placement.getPathsList())
                .extracting(PathRecord::getLatencyUs)
                .as("the latency through c")
                .containsExactly(2_000);
        simulation.getOperator().deleteFlow(createMember(1).getId());
        simulation.quiescence().waitUntilEmpty();
    }

    @Test
    void backsOffWhileOneIngressRejectsItsPaths() {
        List<Ingress> offers = new ArrayList<>();
        CommandFilter filter = new CommandFilter((domainId, commands) -> {
            Commands.Builder filtered = commands.toBuilder();
            for (Ingress.Builder ingress : filtered.getIngressesBuilderList()) {
                if (ingress.getReverse()) {
                    offers.add(ingress.build());
                    ingress.getPathsBuilder(0).setFirstLegId(1);
                }
            }
            return filtered.build();
        });
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), filter);

        simulation.getOperator().putFlow(BIDIRECTIONAL);
        scheduler.runFor(5 * SECOND_NS);

        assertThat(offers).hasSizeBetween(3, 12);
        assertThat(getRecord(simulation, BIDIRECTIONAL).getState()).isNotEqualTo(FlowState.INSTALLED);
    }

    private static FlowSpec createMember(int port) {
        return BIDIRECTIONAL.toBuilder()
                .setId("flow-" + port)
                .setPort(port)
                .clearBidirectional()
                .setDiversityGroup("line-7")
                .build();
    }

    private static void cutBranch(Simulation simulation, String domainId) {
        Fabric fabric = simulation.fabric();
        fabric.setLinkCut(fabric.getNetwork().getSrlgLinks(domainId).get(0).id(), true, 0);
    }

    /** Returns the transit domain of each direction's active path. */
    private static List<String> listBranches(Simulation simulation, FlowSpec spec) {
        return FlowKey.listKeys(spec).stream()
                .map(key -> Objects.requireNonNull(simulation.fabric().walkTables(key, false), key::toString))
                .map(walk -> walk.wires().get(0).to().getDomain())
                .toList();
    }

    private static FlowRecord getRecord(Simulation simulation, FlowSpec spec) {
        return Objects.requireNonNull(simulation.getOperator().findRecord(spec.getId()));
    }
}
