package io.bulkhead.simulator;

import static io.bulkhead.simulator.PlanFixture.FLOW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Flows of priority 1 fill a plan's detour through c, which a member of a diversity group needs after its group has changed. */
class PlanGroupTest {
    private static final int FLOW_COUNT = 6;

    private final PlanFixture fixture = new PlanFixture(1, FLOW_COUNT * FLOW_KBPS, WIDE_KBPS, 20);

    @BeforeEach
    void fillDetour() {
        for (int index = 0; index < FLOW_COUNT; index++) {
            fixture.addFlow(fixture.createFlow("a").setPriority(1).addExcludeDomains("d"));
        }
        fixture.waitUntilPlanned();
    }

    @Test
    void placeholderMovesWhenAnotherMemberTakesItsDetour() {
        FlowSpec critical = addMember(fixture.createFlow("a"));
        addMember(fixture.createFlow("a").addExcludeDomains("c"));

        cutAndAssertInstalled(critical);
    }

    @Test
    void plannedRefusalEndsWhenAnotherMemberIsDeleted() {
        FlowSpec member = addMember(fixture.createFlow("a").addExcludeDomains("b"));
        FlowSpec critical = addMember(fixture.createFlow("a").addExcludeDomains("d"));
        fixture.simulation.getOperator().deleteFlow(member.getId());
        fixture.waitUntilPlanned();

        cutAndAssertInstalled(critical);
    }

    private FlowSpec addMember(FlowSpec.Builder builder) {
        FlowSpec member = fixture.addFlow(builder.setPriority(7).setDiversityGroup("protection"));
        fixture.waitUntilPlanned();
        return member;
    }

    private void cutAndAssertInstalled(FlowSpec flow) {
        fixture.cutLinks("b-e");
        fixture.waitUntilResolved();

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }
}
