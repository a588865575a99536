package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.simulator.cluster.Group.Fault;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The top group has placed a flow inside a region's domain, whose link has since become slow. */
class RegionFailoverHealthTest {
    @Test
    void findingOutlastsAFailoverOfTheRegion() {
        assertFindingOutlastsFailover(false);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void findingOutlastsAFailoverOfTheRegionAndItsDomain() {
        assertFindingOutlastsFailover(true);
    }

    private static void assertFindingOutlastsFailover(boolean killsDomain) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west"), "100 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("b", "b").setBidirectional(true), 1_000);
        fixture.fabric.setExtraLatency(fixture.getWire("b"), 200 * MS);
        checkState(
                fixture.measureMsUntil(() -> fixture.getRecord(flow).getHealth().getCause() == Cause.LATENCY_EXCEEDED)
                        < 60_000);

        if (killsDomain) {
            fixture.cluster.getGroup("b").injectFault(Fault.KILL, 5_000 * MS, true);
        }
        fixture.cluster.getGroup("west").injectFault(Fault.KILL, 200 * MS, true);

        for (int count = 0; count < 100; count++) {
            fixture.runForMs(50);
            assertThat(fixture.getRecord(flow).getHealth().getCause()).isNotEqualTo(Cause.NONE);
        }
    }
}
