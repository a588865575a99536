package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only path of a flow fails for 20 ms. A failed set-up throws no AssertionError. */
class RepairedPathTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void pathIsNotShutAfterItsRepair() {
        ChainFixture fixture = new ChainFixture("200 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.cutLink("b");
        fixture.runForMs(20);
        fixture.repairLink("b");
        fixture.runForMs(50);
        checkState(fixture.isForwarding(flow));
        List<Boolean> forwardingSamples = new ArrayList<>();
        fixture.repeatTask(1, () -> forwardingSamples.add(fixture.isForwarding(flow)));

        fixture.runForMs(2_000);

        assertThat(Collections.frequency(forwardingSamples, false))
                .as("the outage in ms")
                .isZero();
    }
}
