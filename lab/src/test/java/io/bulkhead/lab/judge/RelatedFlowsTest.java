package io.bulkhead.lab.judge;

import static io.bulkhead.lab.judge.RunBuilder.END_MS;
import static io.bulkhead.lab.judge.RunBuilder.VIA_A;
import static io.bulkhead.lab.judge.RunBuilder.VIA_B;
import static io.bulkhead.lab.judge.RunBuilder.VIA_C;
import static io.bulkhead.lab.judge.RunBuilder.createFlow;
import static io.bulkhead.lab.judge.RunBuilder.createPath;
import static io.bulkhead.model.FlowState.INSTALLED;
import static io.bulkhead.model.FlowState.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import org.junit.jupiter.api.Test;

/** Bidirectional, grouped and pinned flows. */
class RelatedFlowsTest {
    private final RunBuilder run = new RunBuilder();

    @Test
    void acceptsBothDirectionsOnTheSameLinks() {
        installBidirectionalFlow();

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void catchesRepliesWithoutAPath() {
        run.install(createFlow("f").setBidirectional(true), VIA_A, null);

        assertThat(run.judge().getViolationCounts()).containsKey(Violation.PATH_MISSING);
    }

    @Test
    void countsRepliesTowardsCapacity() {
        installBidirectionalFlow().install(createOppositeFlow("g"), createPath("5", "at", "sa"), null);

        assertThat(run.judge().getViolationCounts())
                .containsOnlyKeys(Violation.ACTIVE_OVERLOAD, Violation.RESERVATION_OVERLOAD);
    }

    @Test
    void rerouteEndsWithTheLaterDirection() {
        installBidirectionalFlow()
                .cut(5000, "at")
                .setPaths("f", 5100, VIA_B, null)
                .setReversePath("f", 5300, VIA_B);

        assertThat(run.judge().getMeasures().cuts().get(0).reroute().getPercentileMs(99))
                .isEqualTo(300);
    }

    @Test
    void acceptsRefusalForCapacityThatRepliesUse() {
        installBidirectionalFlow()
                .refuse(createOppositeFlow("g").addExcludeDomains("b").addExcludeDomains("c"));

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void acceptsRefusalOnlyIfNoPathFitsBothDirections() {
        run.install(createOppositeFlow("g"), createPath("5", "at", "sa"), null)
                .refuse(createFlow("f")
                        .setBidirectional(true)
                        .addExcludeDomains("b")
                        .addExcludeDomains("c"));
        assertThat(run.judge().getViolationCounts()).isEmpty();

        run.refuse(createFlow("h").setBidirectional(true));
        assertThat(run.judge().getViolationCounts()).containsOnlyKeys(Violation.FALSE_REFUSAL);
    }

    @Test
    void acceptsDisjointMembersAndTheRefusalOfAThird() {
        run.install(createMember("f"), VIA_A, null)
                .install(createMember("g"), VIA_C, null)
                .refuse(createMember("h"));

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void catchesRefusalOfAMemberThatHasADisjointPath() {
        run.install(createMember("f"), VIA_A, null).refuse(createMember("g"));

        assertThat(run.judge().getViolationCounts()).containsOnlyKeys(Violation.FALSE_REFUSAL);
    }

    @Test
    void catchesMembersOnOneLink() {
        Report report = run.install(createMember("f"), VIA_C, null)
                .install(createMember("g"), VIA_C, null)
                .judge();

        assertThat(report.format()).contains("group_not_diverse", "it shares link sc with flow f");
    }

    @Test
    void acceptsRefusalOfAPinnedFlowThatLostItsPath() {
        run.install(createFlow("f").setPinned(true), VIA_A, null)
                .cut(5000, "at")
                .setState("f", 5100, 1, REFUSED)
                .setState("f", END_MS, 1, REFUSED);

        assertThat(run.judge().getViolationCounts()).isEmpty();
    }

    @Test
    void catchesRefusalOfAPinnedFlowWhosePathIsUp() {
        run.install(createFlow("f").setPinned(true), VIA_A, null)
                .setPaths("f", 5000, null, null)
                .setState("f", 5100, 1, REFUSED)
                .setState("f", END_MS, 1, REFUSED);

        assertThat(run.judge().getViolationCounts()).containsKey(Violation.FALSE_REFUSAL);
    }

    @Test
    void catchesRefusalOfAMemberAfterAnotherHasLeft() {
        run.install(createMember("f"), VIA_A, null)
                .install(createMember("g"), VIA_C, null)
                .refuse(createMember("h"))
                .change("g", 2000, 2, createMember("g").clearDiversityGroup())
                .setState("g", 2100, 2, INSTALLED)
                .setState("g", END_MS, 2, INSTALLED);

        assertThat(run.judge().getViolationCounts()).containsKey(Violation.FALSE_REFUSAL);
    }

    @Test
    void catchesRefusalOfANewRevisionOfAPinnedFlow() {
        run.install(createFlow("f").setPinned(true), VIA_A, null)
                .cut(5000, "at")
                .setState("f", 5100, 1, REFUSED)
                .setPaths("f", 5200, null, null)
                .change("f", 6000, 2, createFlow("f").setPinned(true).setPriority(7))
                .setState("f", 6100, 2, REFUSED)
                .setState("f", END_MS, 2, REFUSED);

        assertThat(run.judge().getViolationCounts()).containsKey(Violation.FALSE_REFUSAL);
    }

    @Test
    void catchesRefusalOfAPinnedFlowThatNeverHadAStandby() {
        run.install(createFlow("f").setPinned(true).addDiversity(Diversity.LINK), VIA_A, null)
                .setState("f", 100, 1, REFUSED)
                .setState("f", END_MS, 1, REFUSED);

        assertThat(run.judge().getViolationCounts()).containsKey(Violation.FALSE_REFUSAL);
    }

    private RunBuilder installBidirectionalFlow() {
        return run.install(createFlow("f").setBidirectional(true), VIA_A, null).setReversePath("f", -500, VIA_A);
    }

    private static FlowSpec.Builder createOppositeFlow(String id) {
        return createFlow(id).setSource("destination").setDestination("source");
    }

    private static FlowSpec.Builder createMember(String id) {
        return createFlow(id).setBandwidthKbps(100).setDiversityGroup("group");
    }
}
