package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four routes through a region are slower than claimed, and within their flows' latency bounds. */
class RegionLatencyTest {
    private static final String REGION_ID = "middle";

    /** Flows from a and b cross h and x, and those from p cross g and x. Each link to x has a slow parallel link. */
    private final ChainFixture fixture = new ChainFixture(
            Conditions.FAST,
            Map.of("g", REGION_ID, "h", REGION_ID, "x", REGION_ID),
            "20000 h x",
            "20000 g x",
            "200 a h x e",
            "200 b h",
            "200 p g x f");

    private void startFlows(String... sources) {
        for (String source : sources) {
            List.of("e", "f").forEach(destination -> fixture.startFlow(source, destination));
        }
    }

    private List<String> listSuspectMembers() {
        return Objects.requireNonNull(fixture.cluster.getOperator().findOverview()).getMembersList().stream()
                .filter(member -> member.getStatus().getState() == TrustState.SUSPECT)
                .map(MemberStatus::getId)
                .toList();
    }

    /** The domains are honest. The routes have h and x in common if {@code secondSource} is b, and else only x. */
    @ParameterizedTest
    @ValueSource(strings = {"b", "p"})
    void regionThatHidesLatencyIsTheOnlySuspect(String secondSource) {
        // The cuts raise the true latency above the contract's floor.
        fixture.cutLink("h-x");
        fixture.cutLink("g-x");
        ContainmentFixture.falsifyCosts(fixture.liar.getScript(REGION_ID));
        fixture.runForMs(1_000);
        startFlows("a", secondSource);

        fixture.runForMs(60_000);

        assertSoftly(softly -> {
            softly.assertThat(fixture.getParentMetric("bulkhead_domains_suspect"))
                    .isOne();
            softly.assertThat(listSuspectMembers()).isEmpty();
        });
    }

    @Test
    void domainThatHidesLatencyMakesNoNeighborSuspect() {
        startFlows("a", "b");

        fixture.fabric.setExtraLatency(fixture.getWire("x"), 20 * MS);
        fixture.runForMs(60_000);

        assertThat(fixture.getParentMetric("bulkhead_slow_routes_total")).isGreaterThanOrEqualTo(4);
        assertThat(listSuspectMembers()).doesNotContain("g", "h");
    }
}
