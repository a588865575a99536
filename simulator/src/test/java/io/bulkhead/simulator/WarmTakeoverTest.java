package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmTakeoverTest {
    private static final long MAX_ELECTION_MS = 500;

    /** The parent hangs too, so the domains keep their sessions, and repeat no notice for 1 s. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "x"})
    void newLeaderGetsTheNoticesThatItsPredecessorMissed(String domainId) {
        ChainFixture fixture = new ChainFixture("100 a x z e", "900 a y e");
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK),
                2_000);
        assertThat(fixture.isRoutedThrough(flow, "z")).isTrue();

        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.PAUSE, 5_000 * MS, true);
        fixture.cluster.getGroup(domainId).injectFault(Group.Fault.PAUSE, 5_000 * MS, false);
        fixture.cutLink("z");
        fixture.runForMs(1);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(MAX_ELECTION_MS + 100);
    }
}
