package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createBranches;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.adversary.ForwardingDataPlane;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.openflow.DataPlane;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingress switch that has lost its control connection, and goes on forwarding by its old entries. */
class DisconnectedSwitchTest {
    private final Scheduler scheduler = new Scheduler(1, null);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchThatSeemedDeadOverloadsNoLink(boolean hasFailover) {
        reuseCapacityOfCutOffSwitch(DomainWrapper.NONE, hasFailover);
    }

    /** Nothing reports the link between the two switches, so neither counts as dead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void localFlowFromOneOfTwoAdjacentFailedSwitchesIsRefused(boolean hasRegions) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> ring = builder.addDomain("a", 4);
        for (int index = 0; index < ring.size(); index++) {
            builder.addLink(ring.get(index), ring.get((index + 1) % ring.size()), 100, WIDE_KBPS, List.of());
        }
        builder.addLink(ring.get(3), builder.addDomain("e", 2).get(0), 100, WIDE_KBPS, List.of());
        ContainmentFixture fixture =
                new ContainmentFixture(builder.build(), hasRegions ? Map.of("a", "west", "e", "east") : Map.of());
        Fabric fabric = fixture.simulation.fabric();
        FlowSpec flow = createFlow(1, 1_000).toBuilder()
                .setSource(getEndpointId("a", 1))
                .setDestination(getEndpointId("a", 0))
                .build();
        fixture.installFlow(flow);

        ring.subList(1, 3).forEach(failed -> fabric.setSwitchDown(fabric.getSwitch(failed.id()), true, MILLISECOND_NS));
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);

        ring.subList(1, 3)
                .forEach(failed -> fabric.setSwitchDown(fabric.getSwitch(failed.id()), false, MILLISECOND_NS));
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void switchThatSeemedDeadOverloadsALinkWithoutAFence() {
        DomainWrapper omitsFences = wrapDataPlanes(dataPlane -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void setPortBlocked(int switchNumber, int switchPort, boolean isBlocked) {}
        });

        assertThatThrownBy(() -> reuseCapacityOfCutOffSwitch(omitsFences, false))
                .hasMessageContaining("NO_OVERLOAD");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchKeepsItsOldPathIfTheMoveThatItMissedHasFailed(boolean hasFailover) {
        FlowSpec flow = createFlow(1, 1_000);

        assertThat(missMoveAndCut(flow, flow.toBuilder().addExcludeDomains("b").build(), List.of("c"), hasFailover))
                .isEqualTo("d");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchKeepsItsOldStandbyIfItsOldActivePathHasFailedToo(boolean hasFailover) {
        FlowSpec.Builder flow = createFlow(1, 1_000).toBuilder()
                .setSource(getEndpointId("a", 1))
                .setDestination(getEndpointId("e", 0));
        FlowSpec diverse = flow.clone().addDiversity(Diversity.DOMAIN).build();
        FlowSpec moved = flow.addExcludeDomains("b").addExcludeDomains("c").build();

        assertThat(missMoveAndCut(diverse, moved, List.of("b", "d"), hasFailover))
                .isEqualTo("c");
    }

    /** Returns the transit domain of the flow's active path once its ingress switch is back. */
    private String missMoveAndCut(FlowSpec flow, FlowSpec moved, List<String> cutDomains, boolean hasFailover) {
        Queue<Runnable> moveActions = new ArrayDeque<>();
        DomainWrapper wrapper = wrapDataPlanes(dataPlane -> new ForwardingDataPlane(dataPlane) {
            @Override
            public void putIngress(
                    FlowMatch match,
                    int queueClass,
                    long rateKbps,
                    IngressEntry active,
                    @Nullable IngressEntry standby) {
                if (!moveActions.isEmpty()) {
                    moveActions.remove().run();
                }
                super.putIngress(match, queueClass, rateKbps, active, standby);
            }
        });
        Simulation simulation = Simulation.start(scheduler, createBranches(WIDE_KBPS, WIDE_KBPS), wrapper);
        Fabric fabric = simulation.fabric();
        installFlow(simulation, flow);
        Host ingress = fabric.getEndpointSwitch(flow.getSource()).getHost();

        moveActions.add(() -> ingress.setIsolated(true));
        simulation.getOperator().putFlow(moved);
        scheduler.runFor(SECOND_NS);
        cutDomains.forEach(id ->
                fabric.setLinkCut(fabric.getNetwork().getSrlgLinks(id).get(0).id(), true, 0));
        scheduler.runFor(5 * SECOND_NS);
        failOverIf(hasFailover, simulation);
        ingress.closeConnections();
        ingress.setIsolated(false);
        scheduler.runFor(SECOND_NS);
        simulation.quiescence().waitUntilResolved();

        assertThat(moveActions).isEmpty();
        return getActiveWires(simulation, flow).stream()
                .filter(wire -> !wire.link().srlgs().isEmpty())
                .findFirst()
                .orElseThrow()
                .to()
                .getDomain();
    }

    /** Switches 0, 1 and 2 are in a row. Flows from the first two compete for the last link. */
    private void reuseCapacityOfCutOffSwitch(DomainWrapper wrapper, boolean hasFailover) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 3);
        String firstLink = builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), switches.get(2), 100, NARROW_KBPS, List.of());
        Simulation simulation = Simulation.start(scheduler, builder.build(), wrapper);
        installFlow(simulation, createLocalFlow(0));
        Host cutOff =
                simulation.fabric().getEndpointSwitch(getEndpointId("a", 0)).getHost();

        cutOff.closeConnections();
        scheduler.runFor(5 * MILLISECOND_NS);
        cutOff.setIsolated(true);
        simulation.fabric().setLinkCut(firstLink, true, 0);
        scheduler.runFor(300 * MILLISECOND_NS);
        simulation.fabric().setLinkCut(firstLink, false, 0);
        failOverIf(hasFailover, simulation);
        FlowSpec competitor = createLocalFlow(1);
        simulation.getOperator().putFlow(competitor);
        scheduler.runFor(SECOND_NS);
        assertThat(simulation.getOperator().findState(competitor.getId())).isEqualTo(FlowState.INSTALLED);

        simulation.getOperator().deleteFlow(competitor.getId());
        cutOff.setIsolated(false);
        simulation.quiescence().waitUntilResolved();
        assertThat(getActiveWires(simulation, createLocalFlow(0))).hasSize(2);
    }

    private void failOverIf(boolean hasFailover, Simulation simulation) {
        if (hasFailover) {
            simulation.cluster().getGroup("a").injectFault(Fault.KILL, 0, false);
            scheduler.runFor(4 * SECOND_NS);
        }
    }

    private static FlowSpec createLocalFlow(int sourceIndex) {
        return createFlow(sourceIndex + 1, NARROW_KBPS).toBuilder()
                .setSource(getEndpointId("a", sourceIndex))
                .setDestination(getEndpointId("a", 2))
                .build();
    }

    private static DomainWrapper wrapDataPlanes(UnaryOperator<DataPlane> decorator) {
        return new DomainWrapper() {
            @Override
            public DataPlane wrapDataPlane(String domainId, DataPlane dataPlane) {
                return decorator.apply(dataPlane);
            }
        };
    }
}
