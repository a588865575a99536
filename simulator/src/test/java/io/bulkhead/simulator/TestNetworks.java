package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.network.Wire;
import java.util.List;
import java.util.Objects;

/** Networks whose flows go from domain a to domain e. */
final class TestNetworks {
    static final List<String> DOMAINS = List.of("a", "b", "c", "d", "e");
    static final int NARROW_KBPS = 2_000;
    static final int WIDE_KBPS = 100_000;

    private TestNetworks() {}

    /** Five domains in a row, crossed by a fast narrow chain of links and a slow wide one. */
    static Network createLadder() {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> previous = List.of();
        for (String id : DOMAINS) {
            List<Switch> switches = builder.addDomain(id, 4);
            builder.addLink(switches.get(0), switches.get(1), 500, NARROW_KBPS, List.of());
            builder.addLink(switches.get(2), switches.get(3), 900, WIDE_KBPS, List.of());
            builder.addLink(switches.get(0), switches.get(2), 500, WIDE_KBPS, List.of());
            builder.addLink(switches.get(1), switches.get(3), 500, WIDE_KBPS, List.of());
            if (!previous.isEmpty()) {
                builder.addLink(previous.get(1), switches.get(0), 500, NARROW_KBPS, List.of());
                builder.addLink(previous.get(3), switches.get(2), 900, WIDE_KBPS, List.of());
            }
            previous = switches;
        }
        return builder.build();
    }

    /** Three parallel transit domains of increasing latency. Each one's interior link is an SRLG with its ID. */
    static Network createBranches(int firstCapacityKbps, int otherCapacityKbps) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        List<Switch> destination = builder.addDomain("e", 2);
        builder.addLink(source.get(0), source.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, WIDE_KBPS, List.of());
        for (int index = 1; index <= 3; index++) {
            String id = DOMAINS.get(index);
            List<Switch> transit = builder.addDomain(id, 2);
            int capacityKbps = index == 1 ? firstCapacityKbps : otherCapacityKbps;
            builder.addLink(source.get(1), transit.get(0), 500, WIDE_KBPS, List.of());
            builder.addLink(transit.get(0), transit.get(1), 500 * index, capacityKbps, List.of(id));
            builder.addLink(transit.get(1), destination.get(0), 500, WIDE_KBPS, List.of());
        }
        return builder.build();
    }

    static FlowSpec createFlow(int port, int bandwidthKbps) {
        return FlowSpec.newBuilder()
                .setId("flow-" + port)
                .setSource(getEndpointId("a", 0))
                .setDestination(getEndpointId("e", 1))
                .setPort(port)
                .setBandwidthKbps(bandwidthKbps)
                .setMaxLatencyUs(50_000)
                .build();
    }

    static void installFlow(Simulation simulation, FlowSpec spec) {
        simulation.getOperator().putFlow(spec);
        simulation.quiescence().waitUntilResolved();
    }

    static List<Wire> getActiveWires(Simulation simulation, FlowSpec spec) {
        Walk walk = simulation.checker().findActivePath(spec);
        return Objects.requireNonNull(walk, () -> spec.getId() + " has no path").wires();
    }
}
