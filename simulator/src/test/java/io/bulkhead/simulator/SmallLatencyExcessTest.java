package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A boundary link's delay is small compared with the variation of its samples. The flow's bound is 50 ms. */
class SmallLatencyExcessTest {
    private final ChainFixture fixture = new ChainFixture("200 a b");
    private final FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 500);

    @Test
    void varyingDelayThatAlwaysExceedsTheBoundIsFound() {
        varyDelay(54, 64);
        fixture.runForMs(45_000);
        assertUnverified(54, 64);
    }

    /** As that of a queue, or of a busy machine. */
    @Test
    void varyingDelayThatIsOftenWithinTheBoundIsNoFinding() {
        varyDelay(40, 70);
        for (int count = 0; count < 120; count++) {
            fixture.runForMs(1_000);
            assertThat(getCause()).isEqualTo(Cause.NONE);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {59, 80})
    void constantDelayWithFastControlConnectionsIsFound(long delayMs) {
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), delayMs * MS);
        fixture.runForMs(45_000);

        assertThat(getCause()).isEqualTo(Cause.LATENCY_EXCEEDED);
    }

    @Test
    void smallConstantExcessIsFound() {
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 57 * MS);
        fixture.runForMs(45_000);
        assertThat(getCause()).isIn(Cause.LATENCY_UNVERIFIED, Cause.LATENCY_EXCEEDED);
        assertThat(fixture.getRecord(flow).getMeasurement().getLatencyUs()).isBetween(52_000, 58_000);

        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 0);
        fixture.runForMs(20_000);
        assertThat(getCause()).isEqualTo(Cause.NONE);
        assertThat(fixture.getRecord(flow).hasMeasurement()).isFalse();
    }

    /** An overloaded controller reads the replies to its pings late, which lowers each sample. */
    @Test
    void slowControlConnectionsHideNoExcess() {
        fixture.fabric.getSwitches().forEach(node -> node.getHost().setMessageDelay(20 * MS));
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 80 * MS);
        fixture.runForMs(60_000);
        assertUnverified(75, 81);
    }

    /** No sample proves more than the claimed latency, and only the round trips show the excess. */
    @ParameterizedTest
    @EnumSource(names = {"MODEL", "REPLICAS"})
    void controlConnectionsThatAreSlowerThanTheRouteHideNoExcess(ParentMode mode) {
        ChainFixture slow = new ChainFixture(Conditions.FAST, Map.of(), Map.of(), mode, "200 a b");
        FlowSpec tight = slow.putFlow(slow.createFlow("a", "b").setMaxLatencyUs(10_000), 2_000);
        slow.fabric.getSwitches().forEach(node -> node.getHost().setMessageDelay(30 * MS));
        slow.runForMs(45_000);
        assertThat(slow.getRecord(tight).hasHealth()).isFalse();

        slow.fabric.setExtraLatency(slow.getWire("a-b"), 40 * MS);
        slow.runForMs(45_000);
        assertThat(slow.getRecord(tight).getHealth().getCause()).isEqualTo(Cause.LATENCY_UNVERIFIED);
    }

    /** Each tier paces its reports, which is no latency of the route. */
    @ParameterizedTest
    @CsvSource({"MODEL,false", "MODEL,true", "REPLICAS,false", "REPLICAS,true"})
    void healthyRouteWithATightBoundStaysOk(ParentMode mode, boolean hasRegions) {
        ChainFixture chain = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "east") : Map.of(), Map.of(), mode, "200 a b");
        FlowSpec tight = chain.putFlow(chain.createFlow("a", "b").setMaxLatencyUs(1_000), 2_000);
        for (int count = 0; count < 90; count++) {
            chain.runForMs(1_000);
            assertThat(chain.getRecord(tight).hasHealth()).isFalse();
        }
    }

    @Test
    void routeOfTwiceATightBoundIsNotShownAsOk() {
        ChainFixture slow = new ChainFixture("200 a b");
        FlowSpec tight = slow.putFlow(slow.createFlow("a", "b").setMaxLatencyUs(10_000), 2_000);
        slow.fabric.getSwitches().forEach(node -> node.getHost().setMessageDelay(5 * MS));

        slow.fabric.setExtraLatency(slow.getWire("a-b"), 20 * MS);
        slow.runForMs(60_000);

        assertThat(slow.getRecord(tight).getHealth().getLevel()).isEqualTo(Level.DEGRADED);
    }

    /** The error covers the excess, so the flow neither moves nor shows `ok`. */
    private void assertUnverified(int minLatencyMs, int maxLatencyMs) {
        FlowRecord record = fixture.getRecord(flow);
        assertThat(record.getHealth().getLevel()).isEqualTo(Level.DEGRADED);
        assertThat(getCause()).isEqualTo(Cause.LATENCY_UNVERIFIED);
        assertThat(record.getMeasurement().getLatencyUs()).isBetween(minLatencyMs * 1_000, maxLatencyMs * 1_000);
        assertThat(record.getMeasurement().getLatencyUs()
                        - record.getMeasurement().getLatencyErrorUs())
                .isLessThanOrEqualTo(flow.getMaxLatencyUs());
        assertThat(fixture.getParentMetric("bulkhead_domains_suspect")).isZero();
    }

    private void varyDelay(long minDelayMs, long maxDelayMs) {
        fixture.repeatTask(
                100,
                () -> fixture.fabric.setExtraLatency(
                        fixture.getWire("a-b"),
                        fixture.scheduler.getRandom().nextLong(minDelayMs * MS, maxDelayMs * MS)));
    }

    private Cause getCause() {
        return fixture.getRecord(flow).getHealth().getCause();
    }
}
