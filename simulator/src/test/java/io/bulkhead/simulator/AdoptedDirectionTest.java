package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdoptedDirectionTest {
    /** No drain, reoptimization or plan moves a flow with a direction whose revision is unknown. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "e"})
    void bothDirectionsGetTheRevisionAfterOneEndHasLostItsDisks(String domainId) {
        ChainFixture fixture = new ChainFixture("100 a b e", "200 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").setBidirectional(true), 1_000);
        fixture.cluster.getGroup(Network.PARENT_GROUP).saveBackup();
        fixture.cutLink("a-b");
        fixture.runForMs(6_000);
        fixture.repeatTask(5, () -> checkState(fixture.isForwarding(flow)));
        fixture.cluster.getGroup(domainId).loseDisks(false, SECOND_NS);
        fixture.cluster.getGroup(Network.PARENT_GROUP).restoreBackup(SECOND_NS);
        fixture.runForMs(10_000);

        new OrphanClient(fixture).discardAllOrphans();
        fixture.runForMs(10_000);

        FlowRecord record = fixture.getRecord(flow);
        assertThat(record.getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(record.getPathsRevision()).isEqualTo(record.getRevision());
        assertThat(record.getReverse().getPathsRevision()).isEqualTo(record.getRevision());
    }
}
