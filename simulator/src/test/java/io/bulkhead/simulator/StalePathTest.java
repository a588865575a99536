package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.controller.domain.StoredRemoval;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disconnected switch goes on sending a flow whose route has failed, through the only exit of its domain. */
class StalePathTest {
    private static final int EXIT_KBPS = 10_000;

    @ParameterizedTest
    @CsvSource({
        "1000, false, INSTALLED",
        "1000, true, INSTALLED",
        "9000, false, INSTALLED",
        "9500, false, REFUSED",
        "9500, true, REFUSED"
    })
    void otherFlowsGetTheRestOfTheExit(int bandwidthKbps, boolean hasFailover, FlowState expected) {
        assertThat(putFlow(failPathOfDisconnectedSwitch(hasFailover), 2, bandwidthKbps))
                .isEqualTo(expected);
    }

    /** Release 0.3.0 stored no label for the paths of a pending removal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void parentSuppliesTheLabelOfAPendingRemoval(boolean hasRegions) {
        ChainFixture chain =
                new ChainFixture(Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "east") : Map.of(), "200 a b");
        FlowSpec deleted = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        int label = chain.getRouteLabel(deleted);
        chain.getWire("a").from().getHost().setIsolated(true);
        chain.deleteFlow(deleted, 20_000);
        Group source = chain.cluster.getGroup("a");
        source.injectFault(Group.Fault.KILL, 1_000 * ChainFixture.MS, true);
        source.editTable(DomainTable.DOMAIN_TABLE_REMOVALS_VALUE, value -> {
            StoredRemoval.Builder removal = LogBatch.parseValue(StoredRemoval.parser(), value).toBuilder();
            removal.getRetiringPathsBuilder(0).clearRouteLabel();
            return removal.build().toByteString();
        });
        chain.runForMs(10_000);

        FlowSpec later =
                chain.putFlow(chain.createFlow("a", "b").setSource(NetworkBuilder.getEndpointId("a", 1)), 3_000);

        assertThat(chain.isForwarding(later)).isTrue();
        assertThat(source.copyStore()
                        .getTable(DomainTable.DOMAIN_TABLE_REMOVALS_VALUE)
                        .values())
                .map(value -> LogBatch.parseValue(StoredRemoval.parser(), value)
                        .getRetiringPaths(0)
                        .getRouteLabel())
                .containsExactly(label);
    }

    @Test
    void flowThatFitsIsPlacedAfterOneThatDidNot() {
        ContainmentFixture fixture = failPathOfDisconnectedSwitch(false);
        putFlow(fixture, 2, 9_500);

        assertThat(putFlow(fixture, 3, 1_000)).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowThatDoesNotFitWaitsWithoutRetriesForTheEndOfTheStalePath() {
        ContainmentFixture fixture = failPathOfDisconnectedSwitch(false);
        putFlow(fixture, 2, 9_500);
        long retryCount = fixture.getParentMetric("bulkhead_retries_total");
        fixture.runForMs(20_000);
        assertThat(fixture.getParentMetric("bulkhead_retries_total")).isEqualTo(retryCount);

        fixture.simulation.fabric().getDomainSwitches("a").get(0).getHost().setIsolated(false);
        fixture.runForMs(3_000);

        assertThat(fixture.simulation.getOperator().findState("flow-2")).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowThatFillsOverHalfOfTheExitCanBeModified() {
        ContainmentFixture fixture = failPathOfDisconnectedSwitch(false);
        checkState(putFlow(fixture, 2, 6_000) == FlowState.INSTALLED);

        assertThat(putFlow(fixture, 2, 7_000)).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void modifiedFlowCannotTakeTheBandwidthOfTheStalePath() {
        ContainmentFixture fixture = failPathOfDisconnectedSwitch(false);
        checkState(putFlow(fixture, 2, 6_000) == FlowState.INSTALLED);

        assertThat(putFlow(fixture, 2, 9_500)).isEqualTo(FlowState.REFUSED);
        assertThat(putFlow(fixture, 2, 9_000)).isEqualTo(FlowState.INSTALLED);
        assertThat(putFlow(fixture, 3, 500)).isEqualTo(FlowState.REFUSED);
    }

    @Test
    void flowThatFillsOverHalfOfTheExitCanBeModifiedAfterTheEndOfTheStalePath() {
        ContainmentFixture fixture = failPathOfDisconnectedSwitch(false);
        checkState(putFlow(fixture, 2, 6_000) == FlowState.INSTALLED);
        fixture.simulation.fabric().getDomainSwitches("a").get(0).getHost().setIsolated(false);
        fixture.runForMs(3_000);

        assertThat(putFlow(fixture, 2, 7_000)).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowMovesOverAFullLinkThatNoStalePathCrosses() {
        ContainmentFixture fixture = failPathOfDisconnectedSwitch(false);
        FlowSpec flow = createFlow(2, NARROW_KBPS).toBuilder()
                .setSource(getEndpointId("e", 1))
                .setDestination(getEndpointId("a", 2))
                .build();
        fixture.putFlow(flow, 2_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);

        fixture.putFlow(flow.toBuilder().setPriority(7).build(), 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    private static ContainmentFixture failPathOfDisconnectedSwitch(boolean hasFailover) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 3);
        Switch transit = builder.addDomain("b", 1).get(0);
        Switch destination = builder.addDomain("e", 2).get(1);
        builder.addLink(source.get(0), source.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(source.get(1), source.get(2), 100, NARROW_KBPS, List.of());
        builder.addLink(source.get(1), transit, 100, EXIT_KBPS, List.of());
        String fastLink = builder.addLink(transit, destination, 100, WIDE_KBPS, List.of());
        builder.addLink(transit, destination, 900, WIDE_KBPS, List.of());
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        // No other path is within its bound, so the parent keeps nothing reserved for it.
        fixture.installFlow(
                createFlow(1, 1_000).toBuilder().setMaxLatencyUs(500).build());
        Host ingress = fixture.simulation.fabric().getSwitch(source.get(0).id()).getHost();
        ingress.closeConnections();
        ingress.setIsolated(true);
        fixture.runForMs(500);
        fixture.simulation.fabric().setLinkCut(fastLink, true, 0);
        fixture.runForMs(2_000);
        if (hasFailover) {
            fixture.simulation.cluster().getGroup("a").injectFault(Group.Fault.KILL, 0, false);
            fixture.runForMs(5_000);
        }
        return fixture;
    }

    private static FlowState putFlow(ContainmentFixture fixture, int port, int bandwidthKbps) {
        FlowSpec other = createFlow(port, bandwidthKbps).toBuilder()
                .setSource(getEndpointId("a", 1))
                .build();
        fixture.putFlow(other, 5_000);
        return fixture.getRecord(other).getState();
    }
}
