package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Switch;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryTest {
    private static final int FLOW_KBPS = 1_000;

    /** Domains a, b, e and f in a row. One link, into b or inside it, has room for one flow. */
    private static ContainmentFixture createChain(boolean isInteriorFull) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> previous = List.of();
        for (String id : List.of("a", "b", "e", "f")) {
            List<Switch> switches = builder.addDomain(id, 2);
            int capacityKbps = id.equals("b") ? FLOW_KBPS : WIDE_KBPS;
            builder.addLink(
                    switches.get(0), switches.get(1), 100, isInteriorFull ? capacityKbps : WIDE_KBPS, List.of());
            if (!previous.isEmpty()) {
                builder.addLink(
                        previous.get(1), switches.get(0), 100, isInteriorFull ? WIDE_KBPS : capacityKbps, List.of());
            }
            previous = switches;
        }
        return new ContainmentFixture(builder.build());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusedFlowIsSearchedAgainOnlyWhenItsFullLinkHasRoom(boolean isInteriorFull) {
        ContainmentFixture fixture = createChain(isInteriorFull);
        FlowSpec occupant = createFlow(1, "a", "e");
        FlowSpec refused = createFlow(2, "a", "e");
        FlowSpec unrelated = createFlow(3, "e", "f");
        List.of(occupant, refused, unrelated).forEach(flow -> fixture.putFlow(flow, 2_000));
        assertThat(fixture.getRecord(refused).getState()).isEqualTo(FlowState.REFUSED);
        long retryCount = fixture.getParentMetric("bulkhead_retries_total");

        fixture.simulation.getOperator().deleteFlow(unrelated.getId());
        fixture.runForMs(10_000);
        assertThat(fixture.getParentMetric("bulkhead_retries_total")).isEqualTo(retryCount);

        fixture.simulation.getOperator().deleteFlow(occupant.getId());
        fixture.runForMs(2_000);
        assertThat(fixture.deliversPacket(refused)).isTrue();
    }
}
