package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import org.junit.jupiter.api.Test;

/** A member of a diversity group forwards on a path that the top group has no record of placing. */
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

    /** The domain gives the entry of a flow within one switch a version of its own when that switch returns. */
    @Test
    void memberIsPlacedBesideAPathWithAVersionOfADomain() {
        ChainFixture fixture = new ChainFixture("100 s b", "100 t c e");
        FlowSpec local = fixture.putFlow(
                fixture.createFlow("s", "b")
                        .setDestination(ChainFixture.TWIN_ENDPOINT)
                        .setDiversityGroup("group"),
                1_000);
        SwitchNode node = fixture.fabric.getEndpointSwitch(ChainFixture.TWIN_ENDPOINT);
        fixture.fabric.setSwitchDown(node, true, 0);
        fixture.runForMs(1_000);
        fixture.fabric.setSwitchDown(node, false, 0);
        fixture.runForMs(5_000);
        checkState(fixture.getRecord(local).getState() == FlowState.INSTALLED);

        FlowSpec second = fixture.putFlow(fixture.createFlow("t", "e").setDiversityGroup("group"), 2_000);

        assertThat(fixture.getRecord(second).getState()).isEqualTo(FlowState.INSTALLED);
    }
}
