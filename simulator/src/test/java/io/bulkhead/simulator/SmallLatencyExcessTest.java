package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth.Cause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A boundary link's delay is small compared with the variation of its samples. The flow's bound is 50 ms. */
class SmallLatencyExcessTest {
    private final ChainFixture fixture = new ChainFixture("200 a b");
    private final FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 500);

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void varyingDelayThatAlwaysExceedsTheBoundIsFound() {
        varyDelay(54, 64);
        fixture.runForMs(45_000);

        assertThat(getCause()).isEqualTo(Cause.LATENCY_EXCEEDED);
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
    @ExpectedToFail(withExceptions = AssertionError.class)
    void smallConstantExcessIsFound() {
        constantDelayWithFastControlConnectionsIsFound(57);
    }

    /** An overloaded controller reads the replies to its pings late, which lowers each sample. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void slowControlConnectionsHideNoExcess() {
        fixture.fabric.getSwitches().forEach(node -> node.getHost().setMessageDelay(20 * MS));
        fixture.fabric.setExtraLatency(fixture.getWire("a-b"), 80 * MS);
        fixture.runForMs(60_000);

        assertThat(getCause()).isEqualTo(Cause.LATENCY_EXCEEDED);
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
