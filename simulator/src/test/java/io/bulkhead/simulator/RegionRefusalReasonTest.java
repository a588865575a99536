package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegionRefusalReasonTest {
    /** The region still advertises the costs of m while it expects a new leader there, and rejects the legs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 1_000, 3_000})
    void flowThatNeedsACrashedDomainOfARegionIsRefusedAsUnavailable(int requestDelayMs) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("m", "middle", "n", "middle"), "100 a m e", "5000 a n e", "2000 m n");
        fixture.cluster.getGroup("m").injectFault(Fault.KILL, 60 * SECOND_NS, true);
        fixture.runForMs(requestDelayMs);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setMaxLatencyUs(2_000), 5_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
    }
}
