package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large store takes seconds to load, and the sessions then open one by one. Paused domains stand for that delay. */
class SlowStartTest {
    private final ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");
    private FlowSpec flow;

    @BeforeEach
    void cutLinkWhileParentIsDown() {
        flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        fixture.cutLink("a-b");
        fixture.runForMs(500);
        pauseDomain("a", 4_000);
        pauseDomain("b", 5_000);
        pauseDomain("c", 5_300);
    }

    @Test
    void flowIsNotRefusedWhileChildrenConnect() {
        pauseDomain("e", 5_600);
        Set<FlowState> states = EnumSet.noneOf(FlowState.class);
        fixture.repeatTask(20, () -> states.add(fixture.getRecord(flow).getState()));

        fixture.runForMs(10_000);

        assertThat(states).doesNotContain(FlowState.REFUSED);
        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void flowToAbsentChildIsRefusedAfterTheGracePeriod() {
        pauseDomain("e", 60_000);

        fixture.runForMs(7_500);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    private void pauseDomain(String id, long durationMs) {
        fixture.cluster.getGroup(id).injectFault(Group.Fault.PAUSE, durationMs * MS, true);
    }
}
