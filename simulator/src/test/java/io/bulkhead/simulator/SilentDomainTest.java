package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.network.Wire;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Switch x0 restarts while it is disconnected, and drops all transit data of domain x. A standby crosses x in switch x1. */
class SilentDomainTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final Simulation simulation = Simulation.start(scheduler, createNetwork(), new ScriptedLiar());

    @Test
    void standbyThatAvoidsTheSwitchIsNotReplaced() {
        for (FlowSpec flow : List.of(createFlow(1, "a", "e", 100), createFlow(2, "e", "a", 100))) {
            TestNetworks.installFlow(
                    simulation, flow.toBuilder().addExcludeDomains("w").build());
            sendPackets(flow, 100);
        }
        FlowSpec bystander = createFlow(3, "a", "e", 2 * NARROW_KBPS).toBuilder()
                .addDiversity(Diversity.LINK)
                .build();
        TestNetworks.installFlow(simulation, bystander);
        scheduler.runFor(3_000 * MS);
        List<Wire> wires = getStandbyWires(bystander);
        checkState(wires.get(0).to().equals(simulation.fabric().getEndpointSwitch(getEndpointId("x", 1))));

        SwitchNode node = simulation.fabric().getEndpointSwitch(getEndpointId("x", 0));
        node.getHost().setIsolated(true);
        scheduler.runFor(200 * MS);
        // The restart ends before the neighbours detect a loss of signal.
        simulation.fabric().setSwitchDown(node, true, 150 * MS);
        simulation.fabric().setSwitchDown(node, false, 150 * MS);
        node.getHost().setIsolated(true);
        scheduler.runFor(5_000 * MS);
        node.getHost().setIsolated(false);
        scheduler.runFor(5_000 * MS);

        assertThat(getStandbyWires(bystander)).isEqualTo(wires);
    }

    private List<Wire> getStandbyWires(FlowSpec flow) {
        return simulation.fabric().walkTables(FlowKey.of(flow), true).wires();
    }

    private void sendPackets(FlowSpec flow, long intervalMs) {
        simulation.fabric().sendPacket(FlowKey.of(flow), (wires, outcome) -> {});
        scheduler.schedule(intervalMs * MS, () -> sendPackets(flow, intervalMs));
    }

    private static FlowSpec createFlow(int port, String sourceDomain, String destinationDomain, int bandwidthKbps) {
        return TestNetworks.createFlow(port, bandwidthKbps).toBuilder()
                .setSource(getEndpointId(sourceDomain, 0))
                .setDestination(getEndpointId(destinationDomain, 0))
                .build();
    }

    /** Domains a and e are joined through x0, w0, x1 and y0, in the order of latency. The links of x0 are narrow. */
    private static Network createNetwork() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch destination = builder.addDomain("e", 1).get(0);
        List<Switch> x = builder.addDomain("x", 2);
        builder.addLink(x.get(0), x.get(1), 1_000, WIDE_KBPS, List.of());
        List<Switch> transits = List.of(
                x.get(0),
                builder.addDomain("w", 1).get(0),
                x.get(1),
                builder.addDomain("y", 1).get(0));
        for (int index = 0; index < transits.size(); index++) {
            for (Switch end : List.of(source, destination)) {
                builder.addLink(
                        end, transits.get(index), 100 * (index + 1), index == 0 ? NARROW_KBPS : WIDE_KBPS, List.of());
            }
        }
        return builder.build();
    }
}
