package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader forgets the flows of a switch that has restarted. They must not return as new flows. */
class IngressRestartTest {
    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void flowsKeepTheirPlacementThroughARestartDuringAFailover(String destinationDomain) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 3);
        Switch remote = builder.addDomain("e", 2).get(1);
        String directLink = builder.addLink(switches.get(0), switches.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(0), switches.get(2), 200, WIDE_KBPS, List.of());
        builder.addLink(switches.get(2), switches.get(1), 200, WIDE_KBPS, List.of());
        builder.addLink(switches.get(1), remote, 100, WIDE_KBPS, List.of());
        builder.addLink(switches.get(2), remote, 500, WIDE_KBPS, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        Fabric fabric = simulation.fabric();
        String destination = getEndpointId(destinationDomain, 1);
        FlowSpec pinned = createFlow(1, 1_000).toBuilder()
                .setDestination(destination)
                .setPinned(true)
                .build();
        FlowSpec diverse = createFlow(2, 1_000).toBuilder()
                .setDestination(destination)
                .addDiversity(Diversity.LINK)
                .build();
        installFlow(simulation, pinned);
        installFlow(simulation, diverse);
        var pinnedWires = getActiveWires(simulation, pinned);

        fabric.setLinkCut(directLink, true, 0);
        scheduler.runFor(SECOND_NS);
        fabric.setSwitchDown(fabric.getEndpointSwitch(pinned.getSource()), true, 0);
        simulation.cluster().getGroup("a").injectFault(Fault.KILL, SECOND_NS, false);
        scheduler.runFor(4 * SECOND_NS);
        fabric.setSwitchDown(fabric.getEndpointSwitch(pinned.getSource()), false, 0);
        scheduler.runFor(10 * SECOND_NS);

        assertThat(simulation.checker().findActivePath(pinned)).isNull();
        assertThat(simulation.checker().findActivePath(diverse)).isNotNull();

        fabric.setLinkCut(directLink, false, 0);
        scheduler.runFor(10 * SECOND_NS);
        assertThat(getActiveWires(simulation, pinned)).isEqualTo(pinnedWires);
        assertThat(simulation.getOperator().findState(diverse.getId())).isEqualTo(FlowState.INSTALLED);
    }
}
