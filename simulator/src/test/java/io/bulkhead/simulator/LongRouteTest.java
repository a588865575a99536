package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongRouteTest {
    @ParameterizedTest
    @CsvSource({"400000,false", "1500000,false", "400000,true", "1500000,true"})
    void routeWhoseLatencyExceedsTheDeadlineIsInstalledAndStays(int linkLatencyUs, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "middle", "c", "middle", "e", "east") : Map.of(),
                linkLatencyUs + " a b c e");
        fixture.runForMs(10_000);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(5_000_000), 6_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);

        fixture.startTraffic(flow);
        fixture.runForMs(60_000);
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
    }

    @Test
    void parentRestartDuringAMoveDropsNoPacketOnTheOldPath() {
        checkState(countPacketsLostInMove(false, false) == 0);

        assertThat(countPacketsLostInMove(true, false)).as("the lost packets").isZero();
    }

    /** The put has another port, so the record of the old flow is gone at the restart. */
    @Test
    void parentRestartDropsNoPacketOnThePathOfAReplacedFlow() {
        assertThat(countPacketsLostInMove(true, true)).as("the lost packets").isZero();
    }

    /** The flow moves from b to c while its packets are on the interior link of b, which has 8 s of latency. */
    private static int countPacketsLostInMove(boolean restartsParent, boolean changesMatch) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Map.of(),
                Map.of(),
                ParentMode.MODEL,
                Map.of("b", 8_000_000),
                "200 a b e",
                "200 a c e");
        FlowSpec.Builder builder =
                fixture.createFlow("a", "e").setMaxLatencyUs(9_000_000).addExcludeDomains("c");
        FlowSpec flow = fixture.putFlow(builder, 20_000);
        checkState(fixture.isRoutedThrough(flow, "b"));
        List<String> outcomes = new ArrayList<>();
        int sentCount = 10;
        for (int index = 0; index < sentCount; index++) {
            fixture.fabric.sendPacket(FlowKey.of(flow), (wires, outcome) -> outcomes.add(outcome));
        }

        FlowSpec moved = fixture.putFlow(
                builder.setExcludeDomains(0, "b").setPort(flow.getPort() + (changesMatch ? 1 : 0)), 500);
        checkState(fixture.isRoutedThrough(moved, "c"));
        if (restartsParent) {
            fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 0, false);
        }
        fixture.runForMs(15_000);

        checkState(fixture.getParentMetric("bulkhead_routes") == 1);
        return sentCount - Collections.frequency(outcomes, Packet.DELIVERED);
    }

    @Test
    void routeWithSecondsOfLatencyInsideTheDomainsOfATransitRegionIsInstalled() {
        checkState(installFlowThroughSlowDomains(Map.of()) == FlowState.INSTALLED);

        assertThat(installFlowThroughSlowDomains(Map.of("b", "middle", "c", "middle")))
                .isEqualTo(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @CsvSource({"a,e,false", "a,e,true", "b,e,false", "b,e,true", "a,c,false", "b,c,false"})
    void regionFailsNoRouteForTheLatencyOfItsDomains(String sourceId, String destinationId, boolean isBidirectional) {
        ChainFixture fixture = createSlowDomains(Map.of("b", "middle", "c", "middle"));
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow(sourceId, destinationId)
                        .setBidirectional(isBidirectional)
                        .setMaxLatencyUs(5_000_000),
                20_000);
        fixture.startTraffic(flow);
        if (isBidirectional) {
            fixture.startTraffic(flow.toBuilder()
                    .setSource(flow.getDestination())
                    .setDestination(flow.getSource())
                    .build());
        }
        fixture.runForMs(60_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
    }

    @Test
    void regionFailoverFailsNoRouteForTheLatencyOfItsDomains() {
        ChainFixture fixture = createSlowDomains(Map.of("b", "middle", "c", "middle"));
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(5_000_000), 20_000);
        checkState(fixture.getParentMetric("bulkhead_failed_routes_total") == 0);

        fixture.cluster.getGroup("middle").injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(10_000);
        fixture.startTraffic(flow);
        fixture.runForMs(60_000);

        checkState(fixture.getRecord(flow).getState() == FlowState.INSTALLED);
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
    }

    private static FlowState installFlowThroughSlowDomains(Map<String, String> regionIds) {
        ChainFixture fixture = createSlowDomains(regionIds);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(5_000_000), 20_000);
        fixture.startTraffic(flow);
        fixture.runForMs(60_000);
        return fixture.getRecord(flow).getState();
    }

    /** The interior links of b and c have 1.5 s of latency each. */
    private static ChainFixture createSlowDomains(Map<String, String> regionIds) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                regionIds,
                Map.of(),
                ParentMode.MODEL,
                Map.of("b", 1_500_000, "c", 1_500_000),
                "200 a b c e");
        fixture.runForMs(10_000);
        return fixture;
    }
}
