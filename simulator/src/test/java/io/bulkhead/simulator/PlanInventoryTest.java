package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.network.Network;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A domain's inventory changes after a plan was built through it. The flows go from a to e through b, and are planned through c. */
class PlanInventoryTest {
    private static final int BOUND_US = 10_000;

    /** With {@code sharesRoute}, a flow without a tight bound uses the planned route already, so its legs must stay. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void planAvoidsALinkThatHasBecomeTooSlow(boolean sharesRoute) {
        PlanFixture fixture = new PlanFixture(1);
        Simulation simulation = fixture.simulation;
        if (sharesRoute) {
            fixture.addFlow(fixture.createFlow("a").addExcludeDomains("b").setMaxLatencyUs(10 * BOUND_US));
        }
        List<FlowSpec> flows = Stream.generate(
                        () -> fixture.addFlow(fixture.createFlow("a").setMaxLatencyUs(BOUND_US)))
                .limit(4)
                .toList();
        fixture.waitUntilPlanned();
        simulation
                .cluster()
                .changeDomainInventory("c", domain -> domain.getLinksBuilder(0).setLatencyUs(BOUND_US));
        fixture.killLeader("c");
        simulation.scheduler().runFor(15_000 * MS);

        fixture.cutLinks("a-b", "f-b");
        simulation.scheduler().runFor(1_000 * MS);

        assertThat(flows)
                .allSatisfy(flow -> assertThat(
                                Objects.requireNonNull(simulation.checker().findActivePath(flow))
                                        .listDomains())
                        .containsExactly("a", "d", "e"));
    }

    /** The standby through c survives the cut, and the planned one through d does not enter c. */
    @Test
    void planAvoidsAnSrlgThatItsSurvivorHasGained() {
        PlanFixture fixture = new PlanFixture(1);
        Simulation simulation = fixture.simulation;
        SharedSrlg bridge = SharedSrlg.newBuilder().setNumber(1).setId("bridge").build();
        simulation
                .cluster()
                .changeParentInventory(
                        Network.PARENT_GROUP,
                        parent -> parent.addSharedSrlgs(bridge).getBoundaryLinksBuilderList().stream()
                                .filter(link -> link.getId().equals(fixture.getLinkId("d-e")))
                                .forEach(link -> link.addSharedSrlgs(bridge.getNumber())));
        fixture.killLeader(Network.PARENT_GROUP);
        simulation.scheduler().runFor(5_000 * MS);
        List<FlowSpec> flows = Stream.generate(
                        () -> fixture.addFlow(fixture.createFlow("a").addDiversity(Diversity.SRLG)))
                .limit(4)
                .toList();
        fixture.waitUntilPlanned();
        simulation
                .cluster()
                .changeDomainInventory(
                        "c",
                        domain ->
                                domain.addSharedSrlgs(bridge).getLinksBuilder(0).addSharedSrlgs(bridge.getNumber()));
        fixture.killLeader("c");
        simulation.scheduler().runFor(15_000 * MS);

        fixture.cutLinks("a-b", "f-b");
        simulation.scheduler().runFor(5_000 * MS);

        assertThat(flows)
                .map(flow -> Objects.requireNonNull(simulation.getOperator().findRecord(flow.getId()))
                        .getRefusal()
                        .getReason())
                .containsOnly(RefusalReason.NO_DIVERSE_PATH);
    }
}
