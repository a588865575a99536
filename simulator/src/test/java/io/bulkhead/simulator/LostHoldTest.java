package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain x ends the holds of a flow from a to e, which can also cross y. Both may be in a region that the flow cannot avoid. */
class LostHoldTest {
    private static final long DEADLINE_MS = 1_000;

    private final List<Long> requestedKeys = new ArrayList<>();
    private boolean hasHop;
    private boolean hasReportedLoss;

    private ChainFixture createFixture(boolean hasRegion) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegion ? Map.of("p", "middle", "x", "middle", "y", "middle", "q", "middle") : Map.of(),
                "200 a p x q e",
                "400 p y q");
        fixture.liar.getScript("x").commandFilter = commands -> {
            requestedKeys.addAll(commands.getReserves().getFlowKeysList());
            hasHop |= commands.getHopsCount() > 0;
            return commands;
        };
        return fixture;
    }

    /** The flows start on p and q, which are then cut off. The only pair that remains needs x, which has room for one flow. */
    private static ChainFixture createDetourFixture() {
        return new ChainFixture("100 a p e", "110 a q e", "900 a e", "900/100 a x e");
    }

    private static FlowSpec.Builder createDiverseFlow(ChainFixture fixture, int priority) {
        return fixture.createFlow("a", "e")
                .setSource(NetworkBuilder.getEndpointId("a", 1))
                .setDestination(NetworkBuilder.getEndpointId("e", 0))
                .setPriority(priority)
                .addDiversity(Diversity.LINK);
    }

    /** Domain x reports the hold of {@code flow} as lost, for its first {@code lossCount} requests. */
    private void cutPaths(ChainFixture fixture, FlowSpec flow, int lossCount) {
        long flowKey = fixture.getRecord(flow).getKey();
        Script script = fixture.liar.getScript("x");
        script.commandFilter = commands -> {
            requestedKeys.addAll(commands.getReserves().getFlowKeysList());
            return commands;
        };
        script.reportFilter = report -> Collections.frequency(requestedKeys, flowKey) > lossCount
                ? report
                : report.toBuilder().addLostHolds(flowKey).build();
        fixture.cutLink("a-p");
        fixture.cutLink("a-q");
        fixture.runForMs(2);
    }

    @Test
    void disconnectedFlowWhosePairKeepsLosingItsHoldsGetsOnePathFirst() {
        ChainFixture fixture = createDetourFixture();
        FlowSpec flow = fixture.putFlow(createDiverseFlow(fixture, 6), DEADLINE_MS);

        cutPaths(fixture, flow, Integer.MAX_VALUE);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isBetween(5L, 100L);
    }

    @Test
    void standbyThatFollowsASinglePathPrecedesALowerPriority() {
        ChainFixture fixture = createDetourFixture();
        FlowSpec urgent = fixture.putFlow(createDiverseFlow(fixture, 6), DEADLINE_MS);
        FlowSpec degraded = fixture.putFlow(createDiverseFlow(fixture, 3).addExcludeDomains("q"), DEADLINE_MS);
        // The first path's probe is late, and so is the second update.
        fixture.dropPackets(false, wire -> wire.equals(fixture.getWire("a-e")));
        fixture.scheduler.schedule(400 * ChainFixture.MS, () -> fixture.dropPackets(false, wire -> false));

        cutPaths(fixture, urgent, 2);
        fixture.runForMs(3 * DEADLINE_MS);

        assertThat(fixture.getRecord(urgent).getPathsList()).hasSize(2);
        assertThat(fixture.getRecord(degraded).getPathsList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowWhoseGrantCrossesTheLossOfItsHoldIsNegotiatedAgain(boolean hasRegion) {
        ChainFixture fixture = createFixture(hasRegion);
        fixture.liar.getScript("x").reportFilter = report -> {
            if (!hasHop || hasReportedLoss) {
                return report;
            }
            hasReportedLoss = true;
            return report.toBuilder().addAllLostHolds(requestedKeys).build();
        };

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), DEADLINE_MS);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(requestedKeys).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowAvoidsADomainThatEndsEachOfItsHolds(boolean hasRegion) {
        ChainFixture fixture = createFixture(hasRegion);
        Script liar = fixture.liar.getScript("x");
        liar.reportFilter =
                report -> report.toBuilder().addAllLostHolds(requestedKeys).build();

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(DEADLINE_MS + 300);
        assertThat(fixture.isRoutedThrough(flow, "y")).isTrue();
    }

    /** A region searches each pair on a worker, and the reports arrive before, during and after that search. */
    @ParameterizedTest
    @ValueSource(ints = {900, 1_200, 1_500, 2_000})
    void regionInstallsPairsBesideADomainThatEndsHoldsDuringTheirSearch(int delayUs) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                Maps.toMap(List.of("p", "x", "q", "r", "y", "s", "z"), domainId -> "middle"),
                "200 a p x q e",
                "400 a r y s e",
                "600 p z q");
        Script liar = fixture.liar.getScript("x");
        liar.commandFilter = commands -> {
            requestedKeys.addAll(commands.getReserves().getFlowKeysList());
            return commands;
        };
        liar.reportFilter = report -> {
            if (report.getRepliesCount() > 0) {
                fixture.scheduler.schedule(
                        delayUs * 1_000L,
                        () -> liar.sendReport(Report.newBuilder().addAllLostHolds(new LinkedHashSet<>(requestedKeys))));
            }
            return report;
        };

        List<FlowSpec> flows = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            requestedKeys.clear();
            flows.add(fixture.putFlow(createDiverseFlow(fixture, 0), 600));
        }
        fixture.runForMs(2 * DEADLINE_MS);

        assertThat(flows).allMatch(flow -> fixture.getRecord(flow).getPathsCount() == 2);
    }
}
