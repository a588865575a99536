package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The top group has lost a flow that the switches still forward, and an operator puts it again and deletes it. */
class DeleteAfterLossTest {
    @ParameterizedTest
    @CsvSource({
        "false, false, false, a",
        "false, false, false, d",
        "false, false, true, a",
        "false, false, true, d",
        "false, true, false, a",
        "false, true, false, d",
        "false, true, true, d",
        "true, false, false, a",
        "true, false, false, d",
        "true, false, true, a",
        "true, false, true, d",
        "true, true, false, a",
        "true, true, false, d",
        "true, true, true, d"
    })
    void deleteIsConfirmedOnlyOnceTheFlowStopsForwarding(
            boolean hasRegions, boolean losesAllGroups, boolean hasOldDisks, String destinationId) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "d", "east") : Map.of(),
                "200 a b c d");
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        fixture.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", destinationId), 2_000);
        fixture.cluster.getGroups().stream()
                .filter(group -> losesAllGroups || group == parent)
                .forEach(group -> group.loseDisks(hasOldDisks, SECOND_NS));
        fixture.runForMs(15_000);

        fixture.putFlow(flow.toBuilder(), 5_000);
        fixture.deleteFlow(flow, 15_000);

        // Intact children take no command until the restore.
        assertThat(fixture.isForwarding(flow)).isEqualTo(!losesAllGroups);
        assertThat(fixture.getRecord(flow).getState())
                .isEqualTo(losesAllGroups ? FlowState.DELETED : FlowState.PENDING);

        parent.saveBackup();
        parent.restoreBackup(SECOND_NS);
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }
}
