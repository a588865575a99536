package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepairedPathTest {
    /** The only path of a flow fails for 20 ms. A failed set-up throws no AssertionError. */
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
        AtomicInteger outageMs = new AtomicInteger();
        fixture.repeatTask(1, () -> outageMs.addAndGet(fixture.isForwarding(flow) ? 0 : 1));

        fixture.runForMs(2_000);

        assertThat(outageMs).hasValue(0);
    }
}
