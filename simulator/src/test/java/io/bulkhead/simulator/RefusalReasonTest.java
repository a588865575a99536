package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RefusalReasonTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void latencyBoundIsTheReasonAgainAfterAFailoverOfTheSourceRegion() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "c", "east", "d", "east"), "200 a b c d");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d").setMaxLatencyUs(10), 3_000);
        checkState(fixture.getRecord(flow).getRefusal().getReason() == RefusalReason.LATENCY_BOUND);

        fixture.cluster.getGroup("a").injectFault(Group.Fault.PAUSE, 3 * SECOND_NS, true);
        fixture.cluster.getGroup("west").injectFault(Group.Fault.KILL, SECOND_NS / 2, true);
        fixture.runForMs(20_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.LATENCY_BOUND);
    }
}
