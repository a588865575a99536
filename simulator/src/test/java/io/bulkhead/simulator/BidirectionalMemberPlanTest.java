package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan commits neither direction of a diversity group's member, since another member may be taking its detour. */
class BidirectionalMemberPlanTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10, 15, 20, 25})
    void memberAvoidsAnotherThatIsInstalledDuringTheCut(int cutDelayMs) {
        PlanFixture fixture = new PlanFixture(1);
        fixture.addFlow(fixture.createFlow("a").setBidirectional(true).setDiversityGroup("protection"));
        fixture.waitUntilPlanned();

        fixture.addFlow(fixture.createFlow("a").setDiversityGroup("protection"));
        fixture.simulation.scheduler().runFor(cutDelayMs * MS);
        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        assertThat(fixture.flows).allMatch(flow -> fixture.getRecord(flow).getState() == FlowState.INSTALLED);
        assertThat(fixture.getParentMetric("plan_commits_total")).isZero();
    }
}
