package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepairedPathTest {
    /** The only path of a flow fails for 20 ms. A failed set-up throws no AssertionError. */
    @Test
    void pathIsNotShutAfterItsRepair() {
        ChainFixture fixture = new ChainFixture("200 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.cutLink("b");
        fixture.runForMs(20);
        fixture.repairLink("b");
        fixture.runForMs(50);
        checkState(fixture.isForwarding(flow));
        AtomicInteger outageMs = new AtomicInteger();
        fixture.repeatTask(1, () -> outageMs.addAndGet(fixture.isForwarding(flow) ? 0 : 1));

        fixture.runForMs(2_000);

        assertThat(outageMs).hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({
        "a-b, 20, false, false",
        "b-c, 20, false, false",
        "e, 20, false, false",
        "b, 350, false, false",
        "b, 20, false, true",
        "b, 20, true, false",
        "c, 20, true, false",
        "c-e, 20, true, false",
        "b-c, 20, true, false"
    })
    void flapInterruptsAFlowOnlyOnce(String link, int cutMs, boolean hasRegions, boolean isPinned) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "middle", "c", "east", "e", "east") : Map.of(),
                "200 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setPinned(isPinned), 3_000);

        assertThat(measureOutageAfterFlapMs(fixture, flow, link, cutMs)).isZero();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.OK);
    }

    @Test
    void lastingCutFreesThePathAfterTheHoldOff() {
        ChainFixture fixture = new ChainFixture("200 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);

        fixture.cutLink("b");
        fixture.runForMs(800);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.getRecord(flow).getPathsList()).isEmpty();
        assertThat(fixture.cluster
                        .getGroup("c")
                        .collectMetrics()
                        .get("bulkhead_domain_hops")
                        .longValue())
                .isZero();
    }

    /** The source removes a path whose first leg is broken, since that frees the capacity of its own links. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void pathIsNotShutAfterTheRepairOfItsFirstLeg() {
        ChainFixture fixture = new ChainFixture("200 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 3_000);

        assertThat(measureOutageAfterFlapMs(fixture, flow, "a", 20)).isZero();
    }

    private static int measureOutageAfterFlapMs(ChainFixture fixture, FlowSpec flow, String link, int cutMs) {
        fixture.cutLink(link);
        fixture.runForMs(cutMs);
        fixture.repairLink(link);
        fixture.runForMs(5);
        AtomicInteger outageMs = new AtomicInteger();
        fixture.repeatTask(1, () -> outageMs.addAndGet(fixture.isForwarding(flow) ? 0 : 1));
        fixture.runForMs(3_000);
        return outageMs.get();
    }
}
