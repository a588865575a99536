package io.bulkhead.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Network;
import org.junit.jupiter.api.Test;

class ParentMetricsTest {
    private static final String DOWN_LINKS = "bulkhead_boundary_down_links";

    @Test
    void countsBoundaryLinkWhileItIsCut() {
        Network network = ContainmentFixture.createDiamond(500, 1);
        String boundaryLinkId = network.links().get(network.links().size() - 1).id();
        ContainmentFixture fixture = new ContainmentFixture(network);

        fixture.simulation.fabric().setLinkCut(boundaryLinkId, true, 1);
        fixture.runForMs(1_000);
        assertThat(fixture.getParentMetric(DOWN_LINKS)).isEqualTo(1);
        fixture.runForMs(2_000);
        assertThat(fixture.getParentMetric("bulkhead_alarms_unacknowledged")).isEqualTo(1);

        fixture.simulation.fabric().setLinkCut(boundaryLinkId, false, 1);
        fixture.runForMs(5_000);
        assertThat(fixture.getParentMetric(DOWN_LINKS)).isZero();
        assertThat(fixture.getParentMetric("bulkhead_alarms_unacknowledged")).isZero();
    }
}
