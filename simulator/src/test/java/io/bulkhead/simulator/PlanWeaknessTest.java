package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.controller.Settings;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Domain x harms a flow that has no path in it, by way of a contingency plan. Each test first runs without the lie. */
class PlanWeaknessTest {
    private static final int BYSTANDER_COUNT = 10;

    @Test
    void planThatReplacesBothPathsInterruptsNoSurvivingOne() {
        checkState(measureOutageMs(false) < 100);

        assertThat(measureOutageMs(true)).isLessThan(100);
    }

    /** The standby through c shares an SRLG with each detour, so the plan for the duct has x and y. */
    private static int measureOutageMs(boolean isLying) {
        ChainFixture fixture = createFixture(
                8,
                "200/1000000/duct a b",
                "200 b e",
                "300/1000000/first a c",
                "300/1000000/second c e",
                "400/1000000/first a x",
                "400 x e",
                "500/1000000/second a y",
                "500 y e");
        FlowSpec flow = fixture.putFlow(createFlow(fixture, "a", "e").addDiversity(Diversity.SRLG), 8_000);
        checkState(fixture.isRoutedThrough(flow, "b"));
        if (isLying) {
            fixture.cluster.setLie("x", Optional.of(Lie.of(Behavior.FALSE_ACK)));
        }
        AtomicInteger outageMs = new AtomicInteger();
        fixture.repeatTask(1, () -> outageMs.addAndGet(fixture.isForwarding(flow) ? 0 : 1));

        fixture.cutLink("a-b");
        fixture.runForMs(3_000);

        checkState(fixture.isForwarding(flow));
        return outageMs.get();
    }

    @Test
    void falseInteriorRisksTakeNoBudgetOfOtherPlans() {
        checkState(countPlannedReroutes(false) == 1);

        assertThat(countPlannedReroutes(true)).isOne();
    }

    /** Each flow crosses one link, so one entry for each flow covers every real risk. */
    private static long countPlannedReroutes(boolean isLying) {
        ChainFixture fixture = createFixture(1, "200 x f", "400 x c f", "200 a e", "400 a b e");
        IntStream.range(0, 10).forEach(index -> fixture.putFlow(createFlow(fixture, "x", "f"), 0));
        if (isLying) {
            reportFalseInteriorRisk(fixture);
        }
        fixture.putFlow(createFlow(fixture, "a", "e"), 30_000);

        fixture.cutLink("a-e");
        fixture.runForMs(500);

        return fixture.getParentMetric("bulkhead_plan_commits_total");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void falseInteriorRisksTakeNoBudgetOfOtherInteriorRisks() {
        checkState(countPlannedReroutesAroundInteriorLink(false) == BYSTANDER_COUNT);

        assertThat(countPlannedReroutesAroundInteriorLink(true)).isEqualTo(BYSTANDER_COUNT);
    }

    /** The bystanders cross three links, and the flows from x one, so two entries for each flow cover every real risk. */
    private static long countPlannedReroutesAroundInteriorLink(boolean isLying) {
        ChainFixture fixture = createFixture(2, "200 x f", "400 x c f", "200 a b e", "400 a d e");
        IntStream.range(0, BYSTANDER_COUNT + 2).forEach(index -> fixture.putFlow(createFlow(fixture, "x", "f"), 0));
        if (isLying) {
            reportFalseInteriorRisk(fixture);
        }
        IntStream.range(0, BYSTANDER_COUNT).forEach(index -> fixture.putFlow(createFlow(fixture, "a", "e"), 0));
        fixture.runForMs(30_000);

        fixture.cutLink("b");
        fixture.runForMs(500);

        return fixture.getParentMetric("bulkhead_plan_commits_total");
    }

    private static void reportFalseInteriorRisk(ChainFixture fixture) {
        Report.Builder report = Report.newBuilder();
        report.getInteriorRisksBuilder().addRisksBuilder().setId(1).setFlowCount(1_000);
        fixture.repeatTask(500, () -> fixture.liar.getScript("x").sendReport(report.clone()));
    }

    @Test
    void invalidatedEntryOfAnUrgentFlowWithholdsNoEntryOfABystander() {
        checkState(countActivatedEntries(false, 7) == BYSTANDER_COUNT + 1);
        checkState(countActivatedEntries(true, 0) >= BYSTANDER_COUNT);

        assertThat(countActivatedEntries(true, 7)).isGreaterThanOrEqualTo(BYSTANDER_COUNT);
    }

    /** Only the flow to f has a detour through x. The bystanders' detour through c shares no link with it. */
    private static long countActivatedEntries(boolean isLying, int priority) {
        ChainFixture fixture = createFixture(3, "200/1000000/duct a b", "200 b e", "200 b f", "400 a c e", "400 a x f");
        if (isLying) {
            PlanContainmentTest.loseAllHolds(fixture.liar.getScript("x"));
        }
        List<FlowSpec> bystanders = IntStream.range(0, BYSTANDER_COUNT)
                .mapToObj(index -> fixture.putFlow(createFlow(fixture, "a", "e").setPriority(0), 0))
                .toList();
        fixture.putFlow(createFlow(fixture, "a", "f").setPriority(priority), 10_000);

        fixture.cutLink("a-b");
        fixture.runForMs(3_000);

        checkState(bystanders.stream().allMatch(flow -> fixture.isRoutedThrough(flow, "c")));
        return fixture.getParentMetric("bulkhead_plan_commits_total");
    }

    private static ChainFixture createFixture(int planEntriesPerFlow, String... chains) {
        return new ChainFixture(
                Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(planEntriesPerFlow, 1)), chains);
    }

    /** The flow uses no interior link of its end domains. */
    private static FlowSpec.Builder createFlow(ChainFixture fixture, String source, String destination) {
        return fixture.createFlow(source, destination)
                .setSource(getEndpointId(source, 1))
                .setDestination(getEndpointId(destination, 0));
    }
}
