package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.domain.DomainUsage;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A delete stays pending while its ingress switch still forwards the flow. */
class EarlyDeleteTest {
    @ParameterizedTest
    @CsvSource({"a, false, true", "b, true, true", "c, false, true", "a, true, false", "c, false, false"})
    void regionWithLostDisksAwaitsTheDisconnectedIngress(
            String destination, boolean hasOldDisks, boolean isDeleteFirst) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west"), "200 a b c");
        Group region = fixture.cluster.getGroup("west");
        region.saveBackup();
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destination), 2_000);
        Host ingress = fixture.fabric.getEndpointSwitch(flow.getSource()).getHost();
        ingress.setIsolated(true);
        if (isDeleteFirst) {
            fixture.deleteFlow(flow, 8_000);
        }
        region.loseDisks(hasOldDisks, SECOND_NS);
        fixture.deleteFlow(flow, 10_000);
        region.injectFault(Group.Fault.KILL, SECOND_NS, true);
        fixture.runForMs(5_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);

        ingress.setIsolated(false);
        fixture.runForMs(10_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
        assertThat(fixture.isForwarding(flow)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, ''", "false, a", "false, parent", "true, ''", "true, a", "true, west", "true, parent"})
    void fenceFreesTheCapacityOfAPendingDelete(boolean hasRegion, String failedGroup) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, hasRegion ? Map.of("a", "west", "b", "west") : Map.of(), "200/100 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c"), 2_000);
        Host ingress = fixture.fabric.getEndpointSwitch(flow.getSource()).getHost();
        ingress.setIsolated(true);
        fixture.deleteFlow(flow, 8_000);
        FlowSpec next = fixture.putFlow(fixture.createFlow("a", "c").setSource(getEndpointId("a", 1)), 2_000);
        assertThat(fixture.getRecord(next).getState()).isEqualTo(FlowState.REFUSED);

        if (!failedGroup.isEmpty()) {
            fixture.cluster.getGroup(failedGroup).injectFault(Group.Fault.KILL, 3 * SECOND_NS, true);
        }
        fixture.cutLink("a");
        fixture.runForMs(30_000);
        assertThat(fixture.getRecord(next).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);
        assertThat(fixture.getRecord(flow).getPathsList()).isEmpty();
        assertThat(fixture.cluster.getGroup("a").collectMetrics()).containsEntry("bulkhead_domain_reserved_kbps", 0.0);

        ingress.setIsolated(false);
        fixture.runForMs(10_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void failureOfTheRouteFreesAPendingDeleteThatLeavesByItsOwnBoundaryPort(boolean hasRegion, boolean isSourceDown) {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, hasRegion ? Map.of("a", "west", "b", "west") : Map.of(), "200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c").setSource(getEndpointId("a", 1)), 2_000);
        fixture.fabric.getEndpointSwitch(flow.getSource()).getHost().setIsolated(true);
        fixture.deleteFlow(flow, 8_000);
        fixture.cutLink("a");
        fixture.runForMs(8_000);
        assertThat(listUsedPorts(fixture)).isNotEmpty();

        if (isSourceDown) {
            fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 5 * SECOND_NS, true);
        }
        fixture.cutLink("a-b");
        fixture.runForMs(30_000);

        assertThat(listUsedPorts(fixture)).isEmpty();
        assertThat(FlowRecords.readRecords(fixture.cluster.getGroup("parent").copyStore()))
                .singleElement()
                .satisfies(record -> {
                    assertThat(record.getState()).isEqualTo(FlowState.PENDING);
                    assertThat(record.getPathsCount() + record.getBrokenPathsCount())
                            .isZero();
                });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void flowWithANewSourceShowsThatItsOldIngressMayStillForward(boolean hasRegion, boolean isDeletedFirst) {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, hasRegion ? Map.of("a", "west", "b", "west") : Map.of(), "200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c").setBandwidthKbps(10), 2_000);
        Host ingress = fixture.fabric.getEndpointSwitch(flow.getSource()).getHost();
        ingress.setIsolated(true);
        if (isDeletedFirst) {
            fixture.deleteFlow(flow, 8_000);
        }
        FlowSpec moved = fixture.putFlow(flow.toBuilder().setSource(getEndpointId("b", 0)), 8_000);
        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(moved).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(moved).getHealth().getCause()).isEqualTo(FlowHealth.Cause.REMOVAL_UNCONFIRMED);

        ingress.setIsolated(false);
        fixture.runForMs(10_000);
        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.getRecord(moved).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }

    /** Switch 1 of domain a has the boundary port. */
    @ParameterizedTest
    @CsvSource({"0, false, true", "0, true, true", "0, false, false", "1, false, true", "1, true, false"})
    void pendingDeleteMakesNoRegionSlow(int switchIndex, boolean isReverse, boolean isFenced) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "east"), "200 a b");
        String silent = getEndpointId("a", switchIndex);
        String other = getEndpointId("b", 1);
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "b")
                        .setSource(isReverse ? other : silent)
                        .setDestination(isReverse ? silent : other)
                        .setBidirectional(isReverse),
                2_000);
        fixture.fabric.getEndpointSwitch(silent).getHost().setIsolated(true);
        if (isFenced) {
            fixture.cutLink("a");
        }
        fixture.runForMs(15_000);

        fixture.deleteFlow(flow, 0);

        for (int sample = 0; sample < 20; sample++) {
            fixture.runForMs(1_000);
            assertThat(Objects.requireNonNull(fixture.cluster.getOperator().findOverview())
                            .getAlarmsList())
                    .noneMatch(
                            alarm -> alarm.toString().toLowerCase(Locale.ROOT).contains("domain_slow"));
        }
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);
    }

    /** Returns the boundary ports that a change of the network may not remove from domain a. */
    private static int[] listUsedPorts(ChainFixture fixture) {
        return DomainUsage.read(
                        DomainInventory.getDefaultInstance(),
                        fixture.cluster.getGroup("a").copyStore())
                .boundaryLinks()
                .stream()
                .toArray();
    }

    /** Only the region can see its switches, so its word counts until it is quarantined. */
    @Test
    void quarantinedRegionConfirmsNoRemovalUntilItsRelease() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west"), "200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 2_000);
        long key = fixture.getRecord(flow).getKey();
        ScriptedLiar.Script script = fixture.liar.getScript("west");
        script.commandFilter =
                commands -> commands.toBuilder().clearRemovedFlows().build();
        script.reportFilter = report -> report.toBuilder().addRemovedFlows(key).build();
        fixture.quarantineDomain("west");
        fixture.deleteFlow(flow, 5_000);
        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.UNKNOWN);

        script.commandFilter = commands -> commands;
        script.reportFilter = report -> report;
        fixture.cluster.getOperator().releaseDomain("west");
        fixture.runForMs(5_000);
        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void deleteOfAFlowThatLeavesItsQuarantinedSourceEndsWithItsHops() {
        ChainFixture fixture = new ChainFixture("200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c"), 2_000);
        fixture.quarantineDomain("a");

        fixture.deleteFlow(flow, 7_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }

    /** The liar keeps the entry, and another flow keeps its route. */
    @Test
    void quarantinedSourceConfirmsNoRemovalOfAFlowOnASharedRoute() {
        ChainFixture fixture = new ChainFixture("200 a b c");
        fixture.putFlow(fixture.createFlow("a", "c"), 0);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c"), 2_000);
        long key = fixture.getRecord(flow).getKey();
        ScriptedLiar.Script script = fixture.liar.getScript("a");
        script.commandFilter =
                commands -> commands.toBuilder().clearRemovedFlows().build();
        script.reportFilter = report -> report.toBuilder().addRemovedFlows(key).build();
        fixture.quarantineDomain("a");

        fixture.deleteFlow(flow, 10_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);
    }

    /** The flow stays inside the liar, but no other child keeps anything for a flow that leaves it. */
    @Test
    void falseConfirmationKeepsNoDeliveryOrCapacityOutsideTheLiar() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west"), "200 a b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c"), 2_000);
        long key = fixture.getRecord(flow).getKey();
        ScriptedLiar.Script script = fixture.liar.getScript("west");
        script.commandFilter =
                commands -> commands.toBuilder().clearRemovedFlows().clearHops().build();
        script.reportFilter = report -> report.toBuilder().addRemovedFlows(key).build();

        fixture.deleteFlow(flow, 6_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
    }

    /** A fence blocks only interior links, and the next domain fails before it has removed its hop. */
    @Test
    void fencedSwitchDeliversNoDeletedFlowThroughItsOwnBoundaryPort() {
        ChainFixture fixture = new ChainFixture("200 a b");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b").setSource(getEndpointId("a", 1)), 2_000);
        fixture.fabric.getEndpointSwitch(flow.getSource()).getHost().setIsolated(true);
        fixture.cutLink("a");
        fixture.runForMs(20_000);
        fixture.liar.getScript("b").commandFilter = commands -> {
            if (commands.getHopsCount() > 0) {
                fixture.cluster.getGroup("b").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
            }
            return commands.toBuilder().clearHops().build();
        };
        fixture.cutLink("a-b");
        fixture.runForMs(1_000);
        fixture.repairLink("a-b");

        fixture.deleteFlow(flow, 5_000);

        assertThat(fixture.isForwarding(flow) && fixture.getRecord(flow).getState() == FlowState.DELETED)
                .isFalse();
    }
}
