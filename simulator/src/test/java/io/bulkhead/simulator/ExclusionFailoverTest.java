package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ExclusionFailoverTest {
    @Test
    void secondExclusionOfABlackholeKeepsItsDoubledDurationThroughAFailover() {
        ChainFixture fixture = new ChainFixture("200 s0 x d0", "200 s1 x d1", "200 s2 x d2", "200 s3 x d3");
        FlowSpec flow = fixture.startFlow("s0", "d0");
        for (int index = 1; index < 4; index++) {
            fixture.startFlow("s" + index, "d" + index);
        }
        fixture.runForMs(2_000);
        BooleanSupplier isRefused = () -> fixture.getRecord(flow).getState() == FlowState.REFUSED;
        BooleanSupplier isInstalled = () -> fixture.getRecord(flow).getState() == FlowState.INSTALLED;
        fixture.dropPackets(true, fixture.getWire("x")::equals);
        fixture.measureMsUntil(isRefused);
        assertThat(fixture.measureMsUntil(isInstalled))
                .as("the first exclusion, in ms")
                .isBetween(25_000L, 35_000L);
        fixture.measureMsUntil(isRefused);
        fixture.runForMs(5_000);

        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 100 * MILLISECOND_NS, false);

        assertThat(fixture.measureMsUntil(isInstalled))
                .as("the rest of the second, in ms")
                .isBetween(50_000L, 59_000L);
    }
}
