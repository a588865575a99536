package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Host;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A domain has made a change that one of its switches has not had. */
class UnconfirmedChangeTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void newLeaderKeepsTheOldPathIfTheNewOneIsCut(long seed) {
        checkOldPathStays(seed, 350);
    }

    /** In about one of 200 schedules, the last switch's reply follows the loss of signal with no step between them. */
    @ParameterizedTest
    @ValueSource(longs = {9, 111})
    void newLeaderKeepsTheOldPathIfNoStepPrecedesItsFirstWrite(long seed) {
        checkOldPathStays(seed, 3 * seed);
    }

    private static void checkOldPathStays(long seed, long requestDelayMs) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        builder.addLink(switches.get(0), builder.addDomain("e", 1).get(0), 100, 8_000, List.of());
        builder.addLink(switches.get(0), switches.get(1), 100, 3_000, List.of());
        String wideLinkId = builder.addLink(switches.get(0), switches.get(1), 200, 8_000, List.of());
        Scheduler scheduler = new Scheduler(seed, null);
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        FlowSpec flow =
                createFlow(1, "a", "a").toBuilder().setBidirectional(true).build();
        TestNetworks.installFlow(simulation, flow);
        TestNetworks.installFlow(
                simulation, flow.toBuilder().setBandwidthKbps(2_000).build());
        Walk expectedPath = simulation.checker().findActivePath(flow);

        simulation.cluster().getGroup("a").isolateLeaderFrom(Group.Peers.SWITCHES, 4 * SECOND_NS);
        simulation.fabric().setLinkCut(wideLinkId, true, MILLISECOND_NS);
        scheduler.runFor(requestDelayMs * MILLISECOND_NS);
        simulation
                .getOperator()
                .putFlow(flow.toBuilder().setBandwidthKbps(4_000).build());
        scheduler.runFor(5 * SECOND_NS);

        assertThat(simulation.checker().findActivePath(flow)).isEqualTo(expectedPath);
    }

    @Test
    void lossOfSignalFromDisconnectedSwitchEndsWithItsNeighboursReport() {
        ContainmentFixture fixture = new ContainmentFixture(TestNetworks.createLadder());
        Fabric fabric = fixture.simulation.fabric();
        FlowSpec flow = createFlow(1, "a", "e");
        fixture.installFlow(flow);
        Walk expectedPath = Objects.requireNonNull(fixture.simulation.checker().findActivePath(flow));
        Wire lastWire = Iterables.getLast(expectedPath.wires());

        fabric.setControlFrameFilter(
                (wire, frame) -> wire.to().getDomain().equals(wire.from().getDomain()));
        fixture.simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 3 * SECOND_NS, true);
        fabric.setLinkCut(lastWire.link().id(), true, MILLISECOND_NS);
        fixture.runForMs(50);
        lastWire.from().getHost().closeConnections();
        fixture.runForMs(5);
        lastWire.from().getHost().setIsolated(true);
        fabric.setLinkCut(lastWire.link().id(), false, MILLISECOND_NS);
        fixture.runForMs(5_000);

        assertThat(fixture.simulation.checker().findActivePath(flow)).isEqualTo(expectedPath);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 100, 700})
    void shutHopKeepsItsCapacityUntilItsSwitchConfirms(int requestDelayMs) {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        List<Switch> transit = builder.addDomain("b", 3);
        List<Switch> destination = builder.addDomain("e", 2);
        builder.addLink(source, transit.get(1), 100, 8_000, List.of());
        builder.addLink(transit.get(1), transit.get(2), 100, 8_000, List.of());
        builder.addLink(transit.get(0), transit.get(2), 100, 8_000, List.of());
        builder.addLink(transit.get(2), destination.get(0), 100, 1_000, List.of());
        String lastLinkId = builder.addLink(destination.get(0), destination.get(1), 100, 8_000, List.of());
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        FlowSpec waiting = createFlow(2, "b", "e").toBuilder()
                .setDestination(NetworkBuilder.getEndpointId("e", 0))
                .build();
        fixture.installFlow(createFlow(1, "a", "e"));
        List<Host> hosts = Stream.of(source, transit.get(1))
                .map(element ->
                        fixture.simulation.fabric().getSwitch(element.id()).getHost())
                .toList();

        hosts.forEach(host -> host.setIsolated(true));
        hosts.forEach(Host::closeConnections);
        fixture.simulation.fabric().setLinkCut(lastLinkId, true, MILLISECOND_NS);
        fixture.runForMs(requestDelayMs);
        fixture.putFlow(waiting, 2_000);
        assertThat(fixture.deliversPacket(waiting)).isFalse();

        hosts.forEach(host -> host.setIsolated(false));
        fixture.simulation.quiescence().waitUntilResolved();
        assertThat(fixture.deliversPacket(waiting)).isTrue();
    }
}
