package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.BatchEdits;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Lies that a release does not repair without harm. A failed set-up throws no AssertionError. */
class LiarReleaseTest {
    private static void releaseLiar(ChainFixture fixture, String id) {
        fixture.liar.getScript(id).commandFilter = UnaryOperator.identity();
        fixture.cluster.getOperator().releaseDomain(id);
    }

    /** The source confirms a leg to c for a route through b. */
    @Test
    void wrongFirstLegIsRepaired() {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");
        List<Integer> terminals = new ArrayList<>();
        fixture.liar.getScript("a").commandFilter = commands -> BatchEdits.editReserves(
                commands,
                reserve -> reserve.getRequestBuilder().getSidesBuilderList().forEach(side -> {
                    if (terminals.isEmpty()) {
                        terminals.addAll(side.getTerminalsList());
                    }
                    side.clearTerminals().addAllTerminals(terminals);
                }));
        fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("b"), 500);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        checkState(fixture.getRecord(flow).getState() == FlowState.INSTALLED && !fixture.isForwarding(flow));

        releaseLiar(fixture, "a");
        var deliveredCount = fixture.startTraffic(flow);
        fixture.runForMs(20_000);

        assertThat(deliveredCount).hasPositiveValue();
    }

    /** Every path through b crosses both of its switches. */
    @Test
    void legsThatShareASwitchAreFound() {
        ChainFixture fixture = new ChainFixture("200 a b e", "200 a b e", "100 b b");
        FlowSpec control = fixture.putFlow(createNodeDiverseFlow(fixture), 1_000);
        checkState(fixture.getRecord(control).getRefusal().getReason() == RefusalReason.NO_DIVERSE_PATH);
        fixture.deleteFlow(control, 1_000);
        fixture.liar.getScript("b").commandFilter = commands -> BatchEdits.editReserves(
                commands, reserve -> reserve.getRequestBuilder().clearNodeDisjoint());
        // Its port groups would show the parent that the legs share a switch.
        ScriptedLiar.Script script = fixture.liar.getScript("b");
        script.sendReport(Report.newBuilder()
                .setCosts(script.helloReport.getCosts().toBuilder().clearPortGroups()));
        fixture.runForMs(200);
        FlowSpec flow = fixture.putFlow(createNodeDiverseFlow(fixture), 1_000);
        checkState(fixture.getRecord(flow).getState() == FlowState.INSTALLED);

        releaseLiar(fixture, "b");
        fixture.runForMs(10_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    /** Every path through the region crosses its domain b. */
    @Test
    void legsThatShareADomainOfARegionAreFound() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("b", "middle", "c", "middle"), "200 a b e", "200 a b e", "100 b b", "200 b c");
        FlowSpec.Builder builder = createNodeDiverseFlow(fixture).setDiversity(0, Diversity.DOMAIN);
        FlowSpec control = fixture.putFlow(builder, 1_000);
        checkState(fixture.getRecord(control).getRefusal().getReason() == RefusalReason.NO_DIVERSE_PATH);
        fixture.deleteFlow(control, 1_000);
        fixture.liar.getScript("middle").commandFilter = commands -> BatchEdits.editReserves(
                commands, reserve -> reserve.getRequestBuilder().clearDomainDisjoint());
        FlowSpec flow = fixture.putFlow(builder, 1_000);
        checkState(fixture.getRecord(flow).getState() == FlowState.INSTALLED);

        releaseLiar(fixture, "middle");
        fixture.runForMs(10_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    private static FlowSpec.Builder createNodeDiverseFlow(ChainFixture fixture) {
        return fixture.createFlow("a", "e")
                .setSource(getEndpointId("a", 1))
                .setDestination(getEndpointId("e", 0))
                .addDiversity(Diversity.NODE);
    }

    @Test
    void deniedPathForwardsUntilItsReplacement() {
        assertThat(measureOutageMsOfDeniedPath(0)).as("the outage in ms").isZero();
    }

    @Test
    void deniedPathForwardsUntilAReplacementThatTakes300Ms() {
        assertThat(measureOutageMsOfDeniedPath(300)).as("the outage in ms").isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void deniedPathForwardsUntilAReplacementThatTakes700Ms() {
        assertThat(measureOutageMsOfDeniedPath(700)).as("the outage in ms").isZero();
    }

    @Test
    void deniedPathIsWithdrawnAfterHalfADeadlineUntilItsReplacement() {
        assertThat(measureOutageMsOfDeniedPath(700)).as("the outage in ms").isBetween(1, 300);
    }

    /**
     * The source has reported that the flow has no path. A second flow keeps the route. The transit domain's reports are
     * delayed until {@code replyDelayMs} after the release.
     */
    private static int measureOutageMsOfDeniedPath(int replyDelayMs) {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec denied = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        FlowSpec other = fixture.putFlow(fixture.createFlow("a", "e"), 500);
        fixture.repeatTask(1, () -> checkState(fixture.isForwarding(other)));
        Script liar = fixture.liar.getScript("a");
        liar.commandFilter = commands ->
                commands.toBuilder().clearReserves().clearIngresses().build();
        liar.sendReport(Report.newBuilder()
                .addIngresses(IngressStatus.newBuilder()
                        .setFlowKey(fixture.getRecord(denied).getKey())
                        .setEpoch(1)
                        .setRevision(fixture.getRecord(denied).getPathsRevision())));
        fixture.runForMs(100);
        checkState(fixture.isForwarding(denied));
        List<Boolean> forwardingSamples = new ArrayList<>();
        fixture.repeatTask(1, () -> forwardingSamples.add(fixture.isForwarding(denied)));

        Script transit = fixture.liar.getScript("b");
        List<Report> delayedReports = new ArrayList<>();
        transit.reportFilter = report -> {
            delayedReports.add(report);
            return Report.getDefaultInstance();
        };

        releaseLiar(fixture, "a");
        fixture.runForMs(replyDelayMs);
        transit.reportFilter = UnaryOperator.identity();
        delayedReports.forEach(report -> transit.sendReport(report.toBuilder()));
        fixture.runForMs(5_000);

        checkState(fixture.getRecord(denied).getState() == FlowState.INSTALLED);
        return Collections.frequency(forwardingSamples, false);
    }
}
