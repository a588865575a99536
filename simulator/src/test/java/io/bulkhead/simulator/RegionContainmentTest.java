package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The liar x and the honest domain h form a region. Three regions reach three others through h and then x, so the losses
 * cannot tell the two apart. Flows to g cross only h.
 */
class RegionContainmentTest {
    private final ChainFixture fixture = createFixture();

    private static ChainFixture createFixture() {
        Map<String, String> regionIds = new HashMap<>(Map.of("h", "middle", "x", "middle"));
        List.of("a", "b", "c", "d", "e", "f", "g").forEach(id -> regionIds.put(id, "region-" + id));
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, regionIds, "200 a h x e", "200 b h g", "200 c h", "200 x d", "200 x f");
        startTransitFlows(fixture);
        return fixture;
    }

    private static void startTransitFlows(ChainFixture fixture) {
        for (String source : List.of("a", "b", "c")) {
            List.of("d", "e", "f").forEach(destination -> fixture.startFlow(source, destination));
        }
    }

    private void dropTransitData() {
        fixture.dropPackets(
                true,
                wire -> wire.from().getDomain().equals("x")
                        && !wire.to().getDomain().equals("x"));
    }

    /** From now on x reports each counter with its next value, or with {@code maxCount} if that is less. */
    private void freezeCounters(long maxCount) {
        Map<Integer, Long> countsByLabel = new HashMap<>();
        fixture.liar.getScript("x").reportFilter = report -> {
            Report.Builder forged = report.toBuilder();
            for (RouteCounters.Builder counters : forged.getCountersBuilderList()) {
                for (int index = 0; index < counters.getRouteLabelsCount(); index++) {
                    int label = counters.getRouteLabels(index);
                    countsByLabel.putIfAbsent(label, Math.min(maxCount, counters.getPacketCounts(index)));
                    counters.setPacketCounts(index, countsByLabel.get(label));
                }
            }
            return forged.build();
        };
    }

    private void assertUnaffected(FlowSpec bystander) {
        for (int count = 0; count < 40; count++) {
            FlowSpec added = fixture.putFlow(fixture.createFlow("b", "g"), 2_000);
            assertThat(List.of(bystander, added))
                    .as("the flows after %d s", 2 * count + 2)
                    .allMatch(fixture::isForwarding);
        }
    }

    @Test
    void falseCountersDoNotExcludeHonestDomain() {
        FlowSpec bystander = fixture.startFlow("a", "g");

        dropTransitData();
        freezeCounters(0);

        assertUnaffected(bystander);
    }

    @Test
    void blackholeDoesNotExcludeItsRegion() {
        FlowSpec idleBystander = fixture.putFlow(fixture.createFlow("a", "g"), 300);

        dropTransitData();

        assertUnaffected(idleBystander);
    }

    /** While h is suspect, the region reports x's counters as those of its entry ports. */
    @Test
    void falseCountersInPlaceOfSuspectDoNotExcludeIt() {
        FlowSpec bystander = fixture.startFlow("a", "g");
        dropTransitData();
        fixture.runForMs(2_000);
        fixture.dropPackets(true, wire -> false);
        fixture.runForMs(35_000);
        startTransitFlows(fixture);

        freezeCounters(Long.MAX_VALUE);

        assertUnaffected(bystander);
    }
}
