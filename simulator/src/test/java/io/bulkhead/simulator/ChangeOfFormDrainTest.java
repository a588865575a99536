package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.DrainProgress;
import io.bulkhead.protocol.Element;
import io.bulkhead.simulator.OperationsClient.Target;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeOfFormDrainTest {
    /** The earlier form keeps forwarding while the later one is refused for the drained domain. */
    @Test
    void earlierFormOfAReceiverBlocksTheDrainThatRefusesTheLaterOne() {
        PlanFixture fixture = new PlanFixture(1);
        FlowSpec stream = fixture.addFlow(
                fixture.createFlow("a").setGroupIp(239 << 24 | 1).addAllExcludeDomains(List.of("c", "d")));
        fixture.waitUntilResolved();
        checkState(fixture.getRecord(stream).getState() == FlowState.INSTALLED);
        OperationsClient client = new OperationsClient(fixture.simulation);
        Target domain = new Target(Element.Kind.DOMAIN, "b", null);
        client.setDrain(domain, true);

        fixture.simulation
                .getOperator()
                .putFlow(stream.toBuilder()
                        .clearDestination()
                        .addDestinations(getEndpointId("e", 0))
                        .build());
        fixture.simulation.scheduler().runFor(3 * SECOND_NS);

        DrainProgress progress = client.waitUntilDrained(domain);
        assertThat(progress.getBlockedFlowsList()).singleElement().satisfies(blocked -> {
            assertThat(blocked.getId()).isEqualTo(stream.getId());
            assertThat(blocked.getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
        });
    }
}
