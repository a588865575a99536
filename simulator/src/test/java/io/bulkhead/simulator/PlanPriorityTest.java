package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows of priority 1 fill a plan's only detour, which a more urgent flow must get after the cut. */
class PlanPriorityTest {
    private static final int FLOW_KBPS = 50;
    private static final int SMALL_FLOW_COUNT = 60;

    private static final int LARGE_FLOW_COUNT = 1_100;

    private PlanFixture fixture;

    @ParameterizedTest
    @ValueSource(ints = {SMALL_FLOW_COUNT, LARGE_FLOW_COUNT})
    void memberOfADiversityGroupPrecedesLowerPriorities(int flowCount) {
        fillDetour(flowCount);
        FlowSpec critical = fixture.addFlow(createFlow(7).setDiversityGroup("protection"));
        fixture.waitUntilPlanned();

        cutAndAssertInstalled(List.of(critical), flowCount);

        assertThat(fixture.getParentMetric("plan_commits_total")).isEqualTo(flowCount - 1);
    }

    @Test
    void lateFlowEvictsTheEntriesOnTheFullLink() {
        fillDetour(LARGE_FLOW_COUNT);
        int oppositeCount = 70;
        IntStream.range(0, oppositeCount)
                .forEach(index -> fixture.addFlow(
                        createFlow(0).setSource(getEndpointId("e", 0)).setDestination(getEndpointId("a", 1))));
        fixture.waitUntilPlanned();
        List<FlowSpec> criticalFlows = addFlows(1, 7);
        fixture.waitUntilPlanned();

        cutAndAssertInstalled(criticalFlows, LARGE_FLOW_COUNT + oppositeCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_FLOW_COUNT, LARGE_FLOW_COUNT})
    void flowsThatJoinTogetherAllGetEntries(int flowCount) {
        fillDetour(flowCount);
        List<FlowSpec> criticalFlows = addFlows(5, 7);
        fixture.waitUntilPlanned();

        cutAndAssertInstalled(criticalFlows, flowCount);

        assertThat(fixture.getParentMetric("plan_commits_total")).isEqualTo(flowCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 300, 400})
    void flowThatIsInstalledJustBeforeTheCutPrecedesLowerPriorities(int delayMs) {
        fillDetour(SMALL_FLOW_COUNT);

        cutAndAssertInstalled(installCriticalFlow(delayMs), SMALL_FLOW_COUNT);
    }

    @Test
    void flowThatIsInstalledJustBeforeTheCutPrecedesALargePlan() {
        fillDetour(LARGE_FLOW_COUNT);

        cutAndAssertInstalled(installCriticalFlow(0), LARGE_FLOW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 150})
    void flowThatIsInstalledJustBeforeTheCutPrecedesLowerPrioritiesOnABoundaryLink(int delayMs) {
        fillDetour(SMALL_FLOW_COUNT, WIDE_KBPS, SMALL_FLOW_COUNT * FLOW_KBPS);

        cutAndAssertInstalled(installCriticalFlow(delayMs), SMALL_FLOW_COUNT);

        assertThat(fixture.getParentMetric("plan_commits_total")).isGreaterThanOrEqualTo(SMALL_FLOW_COUNT - 1);
    }

    @Test
    void plannedRefusalEndsWhenOtherFlowsLowerTheirPriority() {
        fillDetour(SMALL_FLOW_COUNT);
        List<FlowSpec> criticalFlows = addFlows(1, 1);
        fixture.waitUntilPlanned();
        fixture.simulation
                .getOperator()
                .putFlow(fixture.flows.get(0).toBuilder().setPriority(0).build());
        fixture.waitUntilPlanned();

        cutAndAssertInstalled(criticalFlows, SMALL_FLOW_COUNT);
    }

    @Test
    void narrowFlowsThatJoinAFullPlanPrecedeAWiderFlowOfTheirPriority() {
        List<FlowSpec> narrowFlows = cutWithWideAndNarrowFlows(true);

        assertThat(narrowFlows).allMatch(this::isInstalled);
    }

    @Test
    void narrowFlowsThatArePlannedFirstPrecedeAWiderFlowOfTheirPriority() {
        List<FlowSpec> narrowFlows = cutWithWideAndNarrowFlows(false);

        assertThat(narrowFlows).allMatch(this::isInstalled);
    }

    /** The detour fits either the wide flow or the narrow flows, which are returned. */
    private List<FlowSpec> cutWithWideAndNarrowFlows(boolean isWideFlowFirst) {
        int narrowFlowCount = 8;
        fixture = new PlanFixture(1, narrowFlowCount * FLOW_KBPS, WIDE_KBPS, 20);
        fixture.simulation.checker().setPacketInterval(SECOND_NS);
        fixture.cutLinks("d-e");
        if (isWideFlowFirst) {
            fixture.addFlow(createFlow(1).setBandwidthKbps(narrowFlowCount * FLOW_KBPS));
            fixture.waitUntilPlanned();
        }
        List<FlowSpec> narrowFlows = addFlows(narrowFlowCount, 1);
        fixture.waitUntilPlanned();
        if (!isWideFlowFirst) {
            fixture.addFlow(createFlow(1).setBandwidthKbps(narrowFlowCount * FLOW_KBPS));
            fixture.waitUntilPlanned();
        }
        checkState(fixture.flows.stream().allMatch(this::isInstalled));

        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();
        checkState(fixture.flows.stream().anyMatch(this::isInstalled));
        return narrowFlows;
    }

    /** The link inside c has room for exactly {@code flowCount} flows. */
    private void fillDetour(int flowCount) {
        fillDetour(flowCount, flowCount * FLOW_KBPS, WIDE_KBPS);
    }

    private void fillDetour(int flowCount, int interiorKbps, int boundaryKbps) {
        fixture = new PlanFixture(1, interiorKbps, boundaryKbps, 20);
        fixture.simulation.checker().setPacketInterval(SECOND_NS);
        fixture.cutLinks("d-e");
        addFlows(flowCount, 1);
        fixture.waitUntilPlanned();
    }

    private FlowSpec.Builder createFlow(int priority) {
        return fixture.createFlow("a").setBandwidthKbps(FLOW_KBPS).setPriority(priority);
    }

    private List<FlowSpec> addFlows(int flowCount, int priority) {
        return IntStream.range(0, flowCount)
                .mapToObj(index -> fixture.addFlow(createFlow(priority)))
                .toList();
    }

    /** Returns {@code delayMs} after the flow is installed. */
    private List<FlowSpec> installCriticalFlow(int delayMs) {
        FlowSpec flow = fixture.addFlow(createFlow(7));
        for (int step = 0; step < 1_000 && !isInstalled(flow); step++) {
            fixture.simulation.scheduler().runFor(MILLISECOND_NS);
        }
        checkState(isInstalled(flow));
        fixture.simulation.scheduler().runFor(delayMs * MILLISECOND_NS);
        return List.of(flow);
    }

    private boolean isInstalled(FlowSpec flow) {
        return fixture.simulation.getOperator().findState(flow.getId()) == FlowState.INSTALLED;
    }

    private void cutAndAssertInstalled(List<FlowSpec> criticalFlows, int installedCount) {
        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        assertThat(criticalFlows).allMatch(this::isInstalled);
        assertThat(fixture.flows.stream().filter(this::isInstalled).count()).isEqualTo(installedCount);
    }
}
