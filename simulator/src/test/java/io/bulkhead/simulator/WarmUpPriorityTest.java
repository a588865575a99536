package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link is cut while the parent has no leader, and the detour has capacity for one of two flows. */
class WarmUpPriorityTest {
    /** The urgent flow starts in a and needs t for transit. The other flow needs neither. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "t"})
    void repairThatNeedsALateDomainPrecedesLowerPriorities(String lateDomainId) {
        ChainFixture fixture = new ChainFixture("200 a t m z", "900/100 m c z");
        FlowSpec urgent = fixture.putFlow(fixture.createFlow("a", "z").setPriority(7), 1_000);
        FlowSpec other = fixture.putFlow(fixture.createFlow("m", "z").setPriority(0), 1_000);
        fixture.cluster.getGroup(lateDomainId).injectFault(Group.Fault.PAUSE, 1_500 * MS, true);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 500 * MS, true);

        fixture.cutLink("m-z");
        fixture.runForMs(10_000);

        assertThat(fixture.isForwarding(urgent)).isTrue();
        assertThat(fixture.isForwarding(other)).isFalse();
    }
}
