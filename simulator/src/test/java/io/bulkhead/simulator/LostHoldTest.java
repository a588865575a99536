package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
}
