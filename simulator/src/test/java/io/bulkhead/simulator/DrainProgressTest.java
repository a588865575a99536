package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain moves all that can move, and its state is true. */
class DrainProgressTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final NetworkBuilder builder = new NetworkBuilder();
    private final List<Switch> source = builder.addDomain("a", 2);
    private final List<Switch> destination = builder.addDomain("e", 4);
    private final String boundaryLink = addLink(source.get(1), destination.get(0), 100);

    /** The direct link from e1 to e2, which has a detour through e3. */
    private final Target directLink =
            new Target(Element.Kind.LINK, addLink(destination.get(1), destination.get(2), 100), "e");

    private final String detourLink = addLink(destination.get(1), destination.get(3), 100);

    DrainProgressTest() {
        addLink(source.get(0), source.get(1), 100);
        addLink(destination.get(0), destination.get(1), 100);
        addLink(destination.get(3), destination.get(2), 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowsMoveOverLinksThatTheyFill(boolean isBidirectional) {
        Simulation simulation = startSimulation();
        List<FlowSpec> flows = IntStream.rangeClosed(1, 20)
                .mapToObj(port -> createFlow(port, WIDE_KBPS / 20).toBuilder()
                        .setDestination(getEndpointId("e", 2))
                        .setBidirectional(isBidirectional)
                        .build())
                .toList();
        flows.forEach(flow -> installFlow(simulation, flow));
        OperationsClient client = new OperationsClient(simulation);

        client.setDrain(directLink, true);

        assertThat(client.waitUntilDrained(directLink).getBlockedFlowsList()).isEmpty();
        assertThat(flows).allMatch(flow -> usesLink(simulation, flow, detourLink));
    }

    @Test
    void flowWithARefusedModificationActivatesItsStandby() {
        Simulation simulation = startSimulation();
        FlowSpec flow = createLocalFlow().addDiversity(Diversity.LINK).build();
        installFlow(simulation, flow);
        installFlow(simulation, flow.toBuilder().setBandwidthKbps(5 * WIDE_KBPS).build());
        OperationsClient client = new OperationsClient(simulation);

        client.setDrain(directLink, true);

        assertThat(client.waitUntilDrained(directLink).getBlockedFlowsList()).hasSize(1);
        scheduler.runFor(SECOND_NS);
        assertThat(usesLink(simulation, flow, detourLink)).isTrue();
        assertThat(simulation.getOperator().findState(flow.getId())).isEqualTo(FlowState.REFUSED);
    }

    @Test
    void domainThatStallsItsOwnFlowsBlocksNoOtherDrain() {
        addLink(source.get(0), builder.addDomain("b", 1).get(0), 100);
        String spareLink = addLink(source.get(1), destination.get(0), 200);
        Simulation simulation = startSimulation();
        FlowSpec bystander = createFlow(1, 1_000);
        installFlow(simulation, bystander);
        simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.OWN_FLOW_STALL)));
        for (int index = 0; index < 10_000; index++) {
            FlowSpec stalled = createFlow(2 + index, 1).toBuilder()
                    .setDestination(getEndpointId("b", 0))
                    .build();
            simulation.getOperator().putFlow(stalled);
        }
        scheduler.runFor(2 * SECOND_NS);

        new OperationsClient(simulation).setDrain(new Target(Element.Kind.LINK, boundaryLink, null), true);
        scheduler.runFor(6 * SECOND_NS);

        assertThat(usesLink(simulation, bystander, spareLink)).isTrue();
    }

    @Test
    void domainReportsTheUseOfALinkThatItsParentDoesNotKnow() {
        Simulation simulation = startSimulation();
        FlowSpec flow = createLocalFlow().build();
        installFlow(simulation, flow);
        OperationsClient client = new OperationsClient(simulation);
        InteriorRequest.Builder request = InteriorRequest.newBuilder()
                .setGetFootprint(new Target(Element.Kind.LINK, detourLink, "e").toElement());
        assertThat(client.askDomain("e", request).getIsReserved()).isFalse();

        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Fault.KILL, 10 * SECOND_NS, true);
        simulation.fabric().setLinkCut(directLink.id(), true, 0);
        scheduler.runFor(SECOND_NS);

        assertThat(usesLink(simulation, flow, detourLink)).isTrue();
        assertThat(client.askDomain("e", request).getIsReserved()).isTrue();
    }

    private String addLink(Switch a, Switch b, int latencyUs) {
        return builder.addLink(a, b, latencyUs, WIDE_KBPS, List.of());
    }

    private Simulation startSimulation() {
        return Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
    }

    private static FlowSpec.Builder createLocalFlow() {
        return createFlow(1, 1_000).toBuilder().setSource(getEndpointId("e", 1)).setDestination(getEndpointId("e", 2));
    }

    private static boolean usesLink(Simulation simulation, FlowSpec flow, String linkId) {
        return getActiveWires(simulation, flow).stream()
                .anyMatch(wire -> wire.link().id().equals(linkId));
    }
}
