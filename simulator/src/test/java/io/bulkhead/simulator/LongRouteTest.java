package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongRouteTest {
    @ParameterizedTest
    @CsvSource({"400000,false", "1500000,false", "400000,true", "1500000,true"})
    void routeWhoseLatencyExceedsTheDeadlineIsInstalledAndStays(int linkLatencyUs, boolean hasRegions) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "middle", "c", "middle", "e", "east") : Map.of(),
                linkLatencyUs + " a b c e");
        fixture.runForMs(10_000);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(5_000_000), 6_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);

        fixture.startTraffic(flow);
        fixture.runForMs(60_000);
        assertThat(fixture.getParentMetric("bulkhead_failed_routes_total")).isZero();
        assertThat(fixture.getParentMetric("bulkhead_lossy_routes_total")).isZero();
    }
}
