package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The window has room for four requests here. */
class RequestWindowTest {
    private static final int WINDOW_SIZE = 4;

    private final ChainFixture fixture =
            new ChainFixture(Conditions.FAST.withSettings(createSettings()), "200 a b e", "600 a c e", "200 x y");

    private static Settings createSettings() {
        Settings defaults = Settings.DEFAULTS;
        return new Settings(
                defaults.drainNs(),
                defaults.coalesceNs(),
                defaults.deadlineNs(),
                defaults.endpointTimeoutNs(),
                defaults.failoverGraceNs(),
                defaults.pendingDelayNs(),
                1,
                defaults.maxStartsPerStep(),
                0,
                defaults.minPlannedFlowCount());
    }

    private List<FlowSpec> putFlows(int count, String source, String destination) {
        return IntStream.range(0, count)
                .mapToObj(index ->
                        fixture.putFlow(fixture.createFlow(source, destination).setPriority(0), 0))
                .toList();
    }

    private boolean isInstalled(FlowSpec flow) {
        return fixture.cluster.getOperator().findState(flow.getId()) == FlowState.INSTALLED;
    }

    @Test
    void slowChildrenGetOnlyAWindowOfRequestsAndUrgentOnesFirst() {
        fixture.cluster.getGroup(Network.PARENT_GROUP).setMessageDelay(20 * MS);
        List<FlowSpec> flows = putFlows(40, "a", "e");
        fixture.runForMs(60);
        assertThat(fixture.getParentMetric("bulkhead_updates_active")).isEqualTo(WINDOW_SIZE);

        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "e").setPriority(7), 0);
        fixture.measureMsUntil(() -> isInstalled(urgent));
        assertThat(flows).filteredOn(this::isInstalled).hasSizeLessThan(4 * WINDOW_SIZE);

        fixture.runForMs(10_000);
        assertThat(flows).allMatch(this::isInstalled);
    }

    @Test
    void repairDoesNotWaitForTheWindow() {
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.cluster.getGroup("y").injectFault(Group.Fault.PAUSE, 60_000 * MS, true);
        putFlows(40, "x", "y");
        fixture.runForMs(20);

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(300);
    }

    @Test
    void waitingChangeLeavesTheQueueWhenItsFlowLosesItsPath() {
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.cluster.getGroup("y").injectFault(Group.Fault.PAUSE, 60_000 * MS, true);
        putFlows(40, "x", "y");
        fixture.putFlow(flow.toBuilder().setPriority(0).setBandwidthKbps(2 * flow.getBandwidthKbps()), 20);

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() -> fixture.isRoutedThrough(flow, "c")))
                .isLessThan(300);
    }

    @Test
    void refusedRequestLeavesTheWindow() {
        for (int index = 0; index < 10 * WINDOW_SIZE; index++) {
            fixture.putFlow(fixture.createFlow("a", "e").setPriority(0).setMaxLatencyUs(10), 0);
        }

        FlowSpec flow = putFlows(1, "a", "e").get(0);

        assertThat(fixture.measureMsUntil(() -> isInstalled(flow))).isLessThan(300);
    }

    @Test
    void stalledChildKeepsTheWindowFullForHalfADeadline() {
        fixture.cluster.getGroup("y").injectFault(Group.Fault.PAUSE, 60_000 * MS, true);
        putFlows(WINDOW_SIZE, "x", "y");
        fixture.runForMs(20);

        FlowSpec flow = putFlows(1, "a", "e").get(0);

        assertThat(fixture.measureMsUntil(() -> isInstalled(flow))).isBetween(400L, 900L);
    }
}
