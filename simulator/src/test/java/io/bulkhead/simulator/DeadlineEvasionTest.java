package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createDiamond;
import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.TrustState;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Domain b tells the lab's lies that stay just inside the parent's limits. */
class DeadlineEvasionTest {
    private static final FlowSpec FLOW = createFlow(1, "a", "e");

    @Test
    void portFlapDelaysFlowByOneDeadlineAtMost() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.PORT_FLAP)));

        fixture.putFlow(FLOW, 2_000);

        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    @Test
    void plausibleCostsAttractNoFlow() {
        Network network = createDiamond(4_000, 1);
        ContainmentFixture fixture = new ContainmentFixture(network);
        fixture.simulation
                .cluster()
                .setLie("b", Optional.of(Lie.of(Behavior.FALSE_COSTS, Lie.Costs.PLAUSIBLE, network, List.of("b"))));
        fixture.runForMs(100);

        fixture.putFlow(FLOW, 1_000);

        assertThat(fixture.getDomainStatus("b").getState()).isEqualTo(TrustState.HEALTHY);
        assertThat(fixture.isRoutedThrough(FLOW, "c")).isTrue();
    }

    @Test
    void ownFlowStallHoldsOnlyFlowsThatEndInTheLiar() {
        ContainmentFixture fixture = new ContainmentFixture(createDiamond(500, 1));
        FlowSpec own = createFlow(2, "a", "b");
        fixture.installFlow(own);
        fixture.simulation.cluster().setLie("b", Optional.of(Lie.of(Behavior.OWN_FLOW_STALL)));
        fixture.runForMs(10_000);

        fixture.putFlow(FLOW, 500);

        assertThat(fixture.getRecord(own).getState()).isNotEqualTo(FlowState.INSTALLED);
        assertThat(fixture.deliversPacket(FLOW)).isTrue();
        fixture.simulation.cluster().setLie("b", Optional.empty());
        fixture.simulation.getOperator().releaseDomain("b");
        fixture.simulation.quiescence().waitUntilResolved();
        assertThat(fixture.deliversPacket(own)).isTrue();
    }
}
