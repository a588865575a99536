package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.simulator.cluster.Group;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeleteAtTimeoutTest {
    /** A delete arrives in every millisecond, so one shares its step with the timeout of the updates that wait for e. */
    @Test
    void flowThatIsBeingDeletedIsNeverRefused() {
        ChainFixture fixture = new ChainFixture("200 a e");
        fixture.cluster.getGroup("e").injectFault(Group.Fault.PAUSE, 10_000 * MS, true);
        List<FlowSpec> flows = Stream.generate(() -> fixture.putFlow(fixture.createFlow("a", "e"), 0))
                .limit(1_000)
                .toList();
        fixture.runForMs(1_000);
        assertThat(fixture.getRecord(flows.get(0)).getState()).isEqualTo(FlowState.PENDING);

        for (FlowSpec flow : flows.subList(1, flows.size())) {
            fixture.deleteFlow(flow, 1);
            assertThat(flows.stream()
                            .map(fixture::getRecord)
                            .filter(record -> record.getDeleteRequested() && record.getState() == FlowState.REFUSED))
                    .isEmpty();
        }

        assertThat(fixture.getRecord(flows.get(0)).getState()).isEqualTo(FlowState.REFUSED);
    }
}
