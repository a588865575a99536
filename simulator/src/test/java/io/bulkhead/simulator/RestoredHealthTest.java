package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.simulator.cluster.Group;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The health that a restarted parent shows. A failed set-up throws no AssertionError. */
class RestoredHealthTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void flowIntoAbsentDomainStaysUnknown() {
        ChainFixture fixture = new ChainFixture("200 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.cluster.getGroup("e").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        fixture.runForMs(5_000);
        checkState(fixture.getRecord(flow).getHealth().getLevel() == Level.UNKNOWN);
        Set<Level> levels = EnumSet.noneOf(Level.class);
        fixture.repeatTask(
                20, () -> levels.add(fixture.getRecord(flow).getHealth().getLevel()));

        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        fixture.runForMs(10_000);

        assertThat(levels).containsExactly(Level.UNKNOWN);
    }
}
