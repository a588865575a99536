package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The path through b fails, and so does d, the planned detour of a flow of priority 7. Flows of priority 1 can fill c. */
class FailedDetourTest {
    private static final int FLOW_KBPS = 50;
    private static final int FLOW_COUNT = 60;
    private static final int PLAN_ENTRIES_PER_FLOW = 20;

    private PlanFixture fixture;
    private FlowSpec critical;

    @Test
    void groupMemberWhoseDetourFailsTooPrecedesLowerPriorities() {
        installFlows(PLAN_ENTRIES_PER_FLOW, true);

        cutBothLinks(1);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowWhoseDetourIsReportedDownAtOncePrecedesLowerPriorities() {
        installFlows(PLAN_ENTRIES_PER_FLOW, false);

        cutBothLinks(10);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowWhoseDetourIsReportedDownLaterPrecedesLowerPriorities() {
        installFlows(PLAN_ENTRIES_PER_FLOW, false);

        cutBothLinks(100);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowWhoseDetourIsReportedDownLaterPrecedesLowerPrioritiesWithoutPlans() {
        installFlows(0, false);

        cutBothLinks(3_000);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowPrecedesLowerPrioritiesWithoutPlans(boolean isGroupMember) {
        installFlows(0, isGroupMember);

        cutBothLinks(isGroupMember ? 1 : 10);

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowPrecedesLowerPrioritiesAfterConsecutiveCuts(boolean isGroupMember) {
        installFlows(PLAN_ENTRIES_PER_FLOW, isGroupMember);
        fixture.cutLinks("d-e");
        fixture.waitUntilPlanned();

        cutPathAndWait();

        assertThat(fixture.getRecord(critical).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** The link inside c has room for all flows but one. Only {@link #critical} may use d, which is faster than c. */
    private void installFlows(int planEntriesPerFlow, boolean isGroupMember) {
        fixture = new PlanFixture(1, FLOW_COUNT * FLOW_KBPS, WIDE_KBPS, planEntriesPerFlow, "bdc");
        fixture.simulation.checker().setPacketInterval(SECOND_NS);
        critical = fixture.addFlow(createFlow(7).setDiversityGroup(isGroupMember ? "protection" : ""));
        for (int index = 0; index < FLOW_COUNT; index++) {
            fixture.addFlow(createFlow(1).addExcludeDomains("d"));
        }
        fixture.waitUntilPlanned();
        checkState(fixture.flows.stream()
                .allMatch(flow -> fixture.findTransitDomain(flow).equals("b")));
    }

    private FlowSpec.Builder createFlow(int priority) {
        return fixture.createFlow("a").setBandwidthKbps(FLOW_KBPS).setPriority(priority);
    }

    /** The ends of b-e detect its cut within 1 ms, and those of d-e within {@code maxDetourDetectionMs}. */
    private void cutBothLinks(int maxDetourDetectionMs) {
        fixture.simulation.fabric().setLinkCut(fixture.getLinkId("d-e"), true, maxDetourDetectionMs * MILLISECOND_NS);
        cutPathAndWait();
    }

    private void cutPathAndWait() {
        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();
        long installedCount = fixture.flows.stream()
                .filter(flow -> fixture.getRecord(flow).getState() == FlowState.INSTALLED)
                .count();
        checkState(installedCount == FLOW_COUNT, "installedCount=%s", installedCount);
    }
}
