package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Walk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Four parallel links. The two shortest share a duct, and the longest has room for one flow. The duct's cut disconnects a
 * diverse flow of priority 3, and takes one path of another.
 */
class StandbyRankTest {
    private static final int FLOW_KBPS = 1_000;

    enum Bottleneck {
        BOUNDARY,
        INTERIOR,
        LOCAL
    }

    private ContainmentFixture fixture;
    private FlowSpec disconnected;
    private FlowSpec degraded;

    @ParameterizedTest
    @EnumSource
    void standbyOfADisconnectedFlowFollowsOneOfHigherPriority(Bottleneck bottleneck) {
        cutDuct(bottleneck, 6);

        assertThat(fixture.getRecord(degraded).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(disconnected).getPathsList()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void standbyOfADisconnectedFlowPrecedesOneOfLowerPriority(Bottleneck bottleneck) {
        cutDuct(bottleneck, 2);

        assertThat(fixture.getRecord(disconnected).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(degraded).getPathsList()).hasSize(1);
    }

    /** The degraded flow's detour crosses x, which does not answer, so that flow stays unresolved for a deadline. */
    @Test
    void firstPathDoesNotWaitForAStandbyOfHigherPriority() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch transit = builder.addDomain("x", 1).get(0);
        Switch first = builder.addDomain("y", 1).get(0);
        Switch second = builder.addDomain("z", 1).get(0);
        List<String> ductLinks = List.of(
                builder.addLink(source, first, 100, WIDE_KBPS, List.of("duct")),
                builder.addLink(source, second, 100, WIDE_KBPS, List.of("duct")),
                builder.addLink(source, second, 110, WIDE_KBPS, List.of("duct")));
        builder.addLink(source, first, 110, WIDE_KBPS, List.of());
        builder.addLink(source, transit, 500, WIDE_KBPS, List.of());
        builder.addLink(transit, first, 500, WIDE_KBPS, List.of());
        builder.addLink(source, second, 500, FLOW_KBPS, List.of());
        builder.addLink(source, second, 600, FLOW_KBPS, List.of());
        fixture = new ContainmentFixture(builder.build().withPlanBudget(0));
        disconnected = createFlow(1, getEndpointId("z", 0), 3, Diversity.LINK);
        fixture.installFlow(disconnected);
        fixture.installFlow(createFlow(2, getEndpointId("y", 0), 6, Diversity.LINK));

        fixture.simulation.cluster().getGroup("x").injectFault(Group.Fault.PAUSE, 2_000 * ChainFixture.MS, true);
        ductLinks.forEach(link -> fixture.simulation.fabric().setLinkCut(link, true, 0));
        fixture.runForMs(300);

        Walk active = fixture.simulation.fabric().walkTables(FlowKey.of(disconnected), false);
        assertThat(active).isNotNull().matches(fixture.simulation.fabric()::isWorking);
    }

    /** The urgent flow's detour crosses x, which does not answer. Four round trips alone take over a deadline. */
    @Test
    void repairWithSlowRoundsDoesNotWaitForAMoreUrgentOne() {
        NetworkBuilder builder = new NetworkBuilder();
        Switch source = builder.addDomain("a", 1).get(0);
        Switch transit = builder.addDomain("x", 1).get(0);
        Switch first = builder.addDomain("y", 1).get(0);
        Switch second = builder.addDomain("z", 1).get(0);
        List<String> ductLinks = List.of(
                builder.addLink(source, first, 100, WIDE_KBPS, List.of("duct")),
                builder.addLink(source, second, 100, WIDE_KBPS, List.of("duct")));
        builder.addLink(source, transit, 500, WIDE_KBPS, List.of());
        builder.addLink(transit, first, 500, WIDE_KBPS, List.of());
        builder.addLink(source, second, 500, FLOW_KBPS, List.of());
        fixture = new ContainmentFixture(builder.build().withPlanBudget(0));
        disconnected = createFlow(1, getEndpointId("z", 0), 3, Diversity.LINK).toBuilder()
                .clearDiversity()
                .build();
        fixture.installFlow(disconnected);
        fixture.installFlow(createFlow(2, getEndpointId("y", 0), 6, Diversity.LINK).toBuilder()
                .clearDiversity()
                .build());
        fixture.simulation.cluster().getGroup(Network.PARENT_GROUP).setMessageDelay(180 * ChainFixture.MS);
        fixture.runForMs(3_000);

        fixture.simulation.cluster().getGroup("x").injectFault(Group.Fault.PAUSE, 5_000 * ChainFixture.MS, true);
        ductLinks.forEach(link -> fixture.simulation.fabric().setLinkCut(link, true, 0));
        fixture.runForMs(2_000);

        Walk active = fixture.simulation.fabric().walkTables(FlowKey.of(disconnected), false);
        assertThat(active).isNotNull().matches(fixture.simulation.fabric()::isWorking);
    }

    private void cutDuct(Bottleneck bottleneck, int degradedPriority) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        Switch remote = builder.addDomain("z", 1).get(0);
        Switch far = bottleneck == Bottleneck.BOUNDARY ? remote : source.get(1);
        if (bottleneck == Bottleneck.INTERIOR) {
            builder.addLink(far, remote, 100, WIDE_KBPS, List.of());
            builder.addLink(far, remote, 100, WIDE_KBPS, List.of());
        }
        List<String> ductLinks = List.of(
                builder.addLink(source.get(0), far, 100, WIDE_KBPS, List.of("duct")),
                builder.addLink(source.get(0), far, 110, WIDE_KBPS, List.of("duct")));
        builder.addLink(source.get(0), far, 500, WIDE_KBPS, List.of());
        builder.addLink(source.get(0), far, 900, FLOW_KBPS, List.of());
        fixture = new ContainmentFixture(builder.build().withPlanBudget(0));
        String destination = bottleneck == Bottleneck.LOCAL ? getEndpointId("a", 1) : getEndpointId("z", 0);
        disconnected = createFlow(1, destination, 3, Diversity.LINK);
        degraded = createFlow(2, destination, degradedPriority, Diversity.SRLG);
        fixture.installFlow(disconnected);
        fixture.installFlow(degraded);

        ductLinks.forEach(link -> fixture.simulation.fabric().setLinkCut(link, true, 0));
        fixture.runForMs(4_000);
    }

    private static FlowSpec createFlow(int port, String destination, int priority, Diversity diversity) {
        return TestNetworks.createFlow(port, FLOW_KBPS).toBuilder()
                .setSource(getEndpointId("a", 0))
                .setDestination(destination)
                .setPriority(priority)
                .addDiversity(diversity)
                .build();
    }
}
