package io.bulkhead.simulator;

import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createBranches;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.LegRequest;
import io.bulkhead.protocol.Reserve;
import io.bulkhead.protocol.SideRequest;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.protocol.allocation.ReserveWriter;
import io.bulkhead.simulator.cluster.CommandFilter;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One test for each fault that another controller shipped. Each names the report. */
class KnownFaultsTest {
    private static final FlowSpec FLOW = createFlow(1, 1_000);

    private final Scheduler scheduler = new Scheduler(1, null);

    /** Offsets that cover every step of a reroute, or of a takeover. */
    static LongStream listDelaysNs() {
        return LongStream.range(0, 25).map(index -> index * index * MILLISECOND_NS / 10);
    }

    private Simulation startWithFlow(DomainWrapper wrapper) {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), wrapper);
        installFlow(simulation, FLOW);
        return simulation;
    }

    private static void cutBranch(Simulation simulation, String domainId) {
        Fabric fabric = simulation.fabric();
        fabric.setLinkCut(fabric.getNetwork().getSrlgLinks(domainId).get(0).id(), true, 0);
    }

    private static String getBranch(Simulation simulation, FlowSpec spec) {
        return getActiveWires(simulation, spec).get(1).to().getDomain();
    }

    private static void resetSwitchConnections(Simulation simulation) {
        simulation.fabric().getSwitches().forEach(node -> node.getHost().closeConnections());
    }

    /** ovn-org/ovn 247, faucetsdn/faucet 4669. */
    @Test
    void changesNoRuleWhenEveryControllerRestarts() {
        Simulation simulation = startWithFlow(DomainWrapper.NONE);
        long changeCount = simulation.checker().getTableChangeCount();
        simulation.cluster().getGroups().forEach(group -> group.injectFault(Fault.KILL, 3 * SECOND_NS, true));
        scheduler.runFor(10 * SECOND_NS);
        simulation.quiescence().waitUntilResolved();

        assertThat(simulation.checker().getTableChangeCount()).isEqualTo(changeCount);
    }

    /** telstra/open-kilda 3398. */
    @ParameterizedTest
    @MethodSource("listDelaysNs")
    void keepsNewRulesWhenSwitchesReconnectDuringReroute(long delayNs) {
        Simulation simulation = startWithFlow(DomainWrapper.NONE);
        cutBranch(simulation, "b");
        scheduler.runFor(delayNs);
        resetSwitchConnections(simulation);
        simulation.quiescence().waitUntilResolved();

        assertThat(getBranch(simulation, FLOW)).isIn("c", "d");
    }

    /** telstra/open-kilda 3087. */
    @ParameterizedTest
    @MethodSource("listDelaysNs")
    void actsOnSecondFailureDuringReroute(long delayNs) {
        Simulation simulation = startWithFlow(DomainWrapper.NONE);
        cutBranch(simulation, "b");
        scheduler.runFor(delayNs);
        cutBranch(simulation, "c");
        simulation.quiescence().waitUntilResolved();

        assertThat(getBranch(simulation, FLOW)).isEqualTo("d");
    }

    /** telstra/open-kilda 2925. */
    @Test
    void spreadsConcurrentReroutesByCapacityAndPriority() {
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, 3_000), DomainWrapper.NONE);
        List<FlowSpec> flows = IntStream.range(0, 8)
                .mapToObj(index -> createFlow(index + 1, 1_000).toBuilder()
                        .setPriority(index)
                        .build())
                .toList();
        flows.forEach(spec -> installFlow(simulation, spec));
        cutBranch(simulation, "b");
        simulation.quiescence().waitUntilResolved();

        assertThat(flows.subList(2, 8))
                .map(spec -> getBranch(simulation, spec))
                .containsExactlyInAnyOrder("c", "c", "c", "d", "d", "d");
        assertThat(flows.subList(0, 2))
                .map(spec -> simulation.getOperator().findState(spec.getId()))
                .containsOnly(FlowState.REFUSED);
    }

    /** telstra/open-kilda 3390. */
    @Test
    void reroutesFlowWhoseBatchesStartWithInvalidCommands() {
        long unknownKey = 999_999;
        Reserve invalidReserve = Reserve.newBuilder()
                .setFlowKey(unknownKey)
                .setRequest(LegRequest.newBuilder()
                        .addSides(SideRequest.newBuilder().addTerminals(9_999)))
                .build();
        CommandFilter corrupter = new CommandFilter((domainId, commands) -> commands.toBuilder()
                .addHops(0, Hop.newBuilder().setRouteLabel(DataPlane.MAX_LABEL).setRateKbps(1))
                .addIngresses(0, Ingress.newBuilder().setFlowKey(unknownKey).setEpoch(1))
                .setReserves(ReserveWriter.packReserves(
                        Stream.concat(Stream.of(invalidReserve), ReserveReader.listReserves(commands).stream())
                                .toList()))
                .build());
        Simulation simulation = startWithFlow(corrupter);
        cutBranch(simulation, "b");
        simulation.quiescence().waitUntilResolved();

        assertThat(getBranch(simulation, FLOW)).isEqualTo("c");
    }

    /** telstra/open-kilda 3081. */
    @ParameterizedTest
    @MethodSource("listDelaysNs")
    void leaksNothingWhenDeleteRacesReroute(long delayNs) {
        Simulation simulation = startWithFlow(DomainWrapper.NONE);
        cutBranch(simulation, "b");
        scheduler.runFor(delayNs);
        simulation.getOperator().deleteFlow(FLOW.getId());
        simulation.quiescence().waitUntilEmpty();

        assertThat(simulation.getOperator().findState(FLOW.getId())).isEqualTo(FlowState.DELETED);
    }

    /** telstra/open-kilda 1821. */
    @Test
    void delayedRemovalKeepsFlowThatReusesItsMeterId() {
        Simulation simulation = startWithFlow(new DomainWrapper() {});
        SwitchNode ingress = simulation.fabric().getEndpointSwitch(FLOW.getSource());
        Host host = ingress.getHost();
        host.setIsolated(true);
        simulation.getOperator().deleteFlow(FLOW.getId());
        FlowSpec successor = createFlow(2, 1_000);
        simulation.getOperator().putFlow(successor);
        scheduler.runFor(8 * SECOND_NS);
        host.setIsolated(false);
        simulation.quiescence().waitUntilResolved();

        assertThat(getBranch(simulation, successor)).isEqualTo("b");
    }

    /** telstra/open-kilda 1042. */
    @ParameterizedTest
    @MethodSource("listDelaysNs")
    void changesNoRuleWhenTableReadOfTakeoverIsInterrupted(long delayNs) {
        Queue<Runnable> takeoverActions = new ArrayDeque<>();
        Simulation simulation = startWithFlow(new DomainWrapper() {
            @Override
            public DataPlane wrapDataPlane(String domainId, DataPlane dataPlane) {
                if (!takeoverActions.isEmpty()) {
                    scheduler.schedule(delayNs / 4, takeoverActions.remove());
                }
                return dataPlane;
            }
        });
        long changeCount = simulation.checker().getTableChangeCount();
        takeoverActions.add(() -> resetSwitchConnections(simulation));
        simulation.cluster().getGroup("b").injectFault(Fault.KILL, 0, false);
        scheduler.runFor(5 * SECOND_NS);

        assertThat(takeoverActions).isEmpty();
        assertThat(simulation.checker().getTableChangeCount()).isEqualTo(changeCount);
    }
}
