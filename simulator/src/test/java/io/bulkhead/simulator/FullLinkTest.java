package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.TestNetworks.getActiveWires;
import static io.bulkhead.simulator.TestNetworks.installFlow;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Element;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows that fill their links move at the same time, each in its own reservation. */
@ParameterizedClass
@EnumSource
class FullLinkTest {
    private static final int FLOW_COUNT = 20;

    enum Layout {
        LOCAL(Map.of()),
        ONE_WAY(Map.of()),
        BIDIRECTIONAL(Map.of()),
        FROM_REGION(Map.of("a", "west", "b", "west")),
        INTO_REGION(Map.of("b", "east", "e", "east")),
        INSIDE_REGION(Map.of("a", "all", "b", "all", "e", "all"));

        @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
        final Map<String, String> regionIds;

        Layout(Map<String, String> regionIds) {
            this.regionIds = regionIds;
        }
    }

    private final Scheduler scheduler = new Scheduler(1, null);
    private final NetworkBuilder builder = new NetworkBuilder();
    private final Target directLink;
    private final Simulation simulation;
    private final OperationsClient client;
    private final List<FlowSpec> flows;

    /** Domains a, b and e in a row. The link from e1 to e2 has a detour through e3. */
    FullLinkTest(Layout layout) {
        List<Switch> source = builder.addDomain("a", 2);
        List<Switch> transit = builder.addDomain("b", 2);
        List<Switch> destination = builder.addDomain("e", 4);
        addLinks(source.get(0), source.get(1), transit.get(0), transit.get(1), destination.get(0), destination.get(1));
        addLinks(destination.get(1), destination.get(3), destination.get(2));
        directLink = new Target(
                Element.Kind.LINK,
                builder.addLink(destination.get(1), destination.get(2), 100, WIDE_KBPS, List.of()),
                "e");
        simulation =
                Simulation.start(scheduler, builder.build(), layout.regionIds, DomainWrapper.NONE, ParentMode.MODEL);
        client = new OperationsClient(simulation);
        flows = IntStream.rangeClosed(1, FLOW_COUNT)
                .mapToObj(port -> createFlow(port, WIDE_KBPS / FLOW_COUNT).toBuilder()
                        .setSource(getEndpointId(layout == Layout.LOCAL ? "e" : "a", 0))
                        .setDestination(getEndpointId("e", 2))
                        .setBidirectional(layout == Layout.BIDIRECTIONAL)
                        .build())
                .toList();
    }

    @BeforeEach
    void installFlows() {
        flows.forEach(flow -> installFlow(simulation, flow));
    }

    @Test
    void drainMovesAllFlowsAtOnce() {
        client.setDrain(directLink, true);
        scheduler.runFor(2 * SECOND_NS);

        assertThat(flows).noneMatch(this::usesDirectLink);
        assertThat(client.waitUntilDrained(directLink).getBlockedFlowsList()).isEmpty();
    }

    @Test
    void reoptimizationMovesAllFlows() {
        client.setDrain(directLink, true);
        client.waitUntilDrained(directLink);
        client.setDrain(directLink, false);
        scheduler.runFor(2 * SECOND_NS);

        assertThat(client.reoptimizeFlows().getMovedCount()).isEqualTo(FLOW_COUNT);
        assertThat(flows).allMatch(this::usesDirectLink);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void changeOfPriorityIsNeverRefused(int decreaseKbps) {
        for (FlowSpec flow : flows) {
            FlowSpec.Builder changed = flow.toBuilder().setPriority(7);
            simulation
                    .getOperator()
                    .putFlow(changed.setBandwidthKbps(flow.getBandwidthKbps() - decreaseKbps)
                            .build());
        }

        for (int sample = 0; sample < 200; sample++) {
            scheduler.runFor(SECOND_NS / 100);
            assertThat(flows).map(this::findState).doesNotContain(FlowState.REFUSED);
        }
        assertThat(flows).map(this::findState).containsOnly(FlowState.INSTALLED);
    }

    @Test
    void increaseOfBandwidthIsRefusedWhileOtherFlowsMove() {
        FlowSpec wider = flows.get(FLOW_COUNT - 1).toBuilder()
                .setBandwidthKbps(WIDE_KBPS / FLOW_COUNT + 1)
                .build();
        flows.subList(0, FLOW_COUNT - 1)
                .forEach(flow -> simulation
                        .getOperator()
                        .putFlow(flow.toBuilder().setPriority(7).build()));
        simulation.getOperator().putFlow(wider);
        scheduler.runFor(5 * SECOND_NS);

        assertThat(findState(wider)).isEqualTo(FlowState.REFUSED);
    }

    private void addLinks(Switch... chain) {
        for (int index = 1; index < chain.length; index++) {
            builder.addLink(chain[index - 1], chain[index], 100, WIDE_KBPS, List.of());
        }
    }

    private FlowState findState(FlowSpec flow) {
        return simulation.getOperator().findState(flow.getId());
    }

    private boolean usesDirectLink(FlowSpec flow) {
        return getActiveWires(simulation, flow).stream()
                .anyMatch(wire -> wire.link().id().equals(directLink.id()));
    }
}
