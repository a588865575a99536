package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import org.junit.jupiter.api.Test;

/** A member of a diversity group forwards on a path that neither the top group nor its source has a record of. */
class AdoptedMemberTest {
    @Test
    void otherMemberAvoidsAPathOfUnknownRevision() {
        ChainFixture fixture = new ChainFixture("100 s b e", "100 t b", "900 t c e");
        fixture.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec first = fixture.putFlow(
                fixture.createFlow("s", "e")
                        .setDestination(NetworkBuilder.getEndpointId("e", 0))
                        .setDiversityGroup("group"),
                1_000);
        fixture.cluster.getGroup("s").restoreBackup(SECOND_NS);
        fixture.cluster.getGroup(Network.PARENT_GROUP).restoreBackup(SECOND_NS);
        fixture.runForMs(10_000);
        // The refusal keeps the adopted path in use.
        fixture.putFlow(first.toBuilder().setMaxLatencyUs(1), 5_000);
        checkState(fixture.getRecord(first).getState() == FlowState.REFUSED && fixture.isRoutedThrough(first, "b"));

        FlowSpec second = fixture.putFlow(
                fixture.createFlow("t", "e")
                        .setDestination(first.getDestination())
                        .setDiversityGroup("group"),
                3_000);

        assertThat(fixture.isRoutedThrough(second, "c")).isTrue();
    }
}
