package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Walk;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A domain returns with old disks, while the only switch that has got a lost hop or flow is silent. */
class UnloggedSegmentTest {
    /** The delays cover the driver's tick, which spreads the generation. */
    @Test
    void newLegTakesNoLabelOfALostFlowOnATransitSwitch() {
        for (int delayMs = 0; delayMs <= 600; delayMs += 150) {
            assertPathStays(delayMs);
        }
    }

    private static void assertPathStays(int delayMs) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 5);
        switches.subList(0, 4).forEach(leaf -> builder.addLink(leaf, switches.get(4), 100, 8_000, List.of()));
        builder.addLink(switches.get(3), builder.addDomain("e", 1).get(0), 100, 8_000, List.of());
        Scheduler scheduler = new Scheduler(1, null);
        Simulation simulation = Simulation.start(scheduler, builder.build(), DomainWrapper.NONE);
        Group domain = simulation.cluster().getGroup("a");
        TestNetworks.installFlow(simulation, createLocalFlow(3, 2));
        scheduler.runFor(3 * SECOND_NS);
        domain.saveBackup();
        FlowSpec lost = createLocalFlow(0, 1);
        simulation.getOperator().putFlow(lost);
        scheduler.runFor((100 + delayMs) * MILLISECOND_NS);
        Walk expectedPath = simulation.checker().findActivePath(lost);
        assertThat(expectedPath).isNotNull();

        simulation.fabric().getSwitch(switches.get(0).id()).getHost().setIsolated(true);
        domain.loseDisks(true, SECOND_NS);
        scheduler.runFor(8 * SECOND_NS);
        simulation.getOperator().putFlow(createLocalFlow(2, 3));
        scheduler.runFor(5 * SECOND_NS);

        assertThat(simulation.checker().findActivePath(lost)).isEqualTo(expectedPath);
    }

    private static FlowSpec createLocalFlow(int sourceIndex, int destinationIndex) {
        return createFlow(1 + sourceIndex, "a", "a").toBuilder()
                .setSource(getEndpointId("a", sourceIndex))
                .setDestination(getEndpointId("a", destinationIndex))
                .build();
    }
}
