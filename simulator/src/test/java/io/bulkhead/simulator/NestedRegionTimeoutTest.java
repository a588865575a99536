package io.bulkhead.simulator;

import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A region's timeout for a child region must exceed that child's timeout for its own domains. */
class NestedRegionTimeoutTest {
    private final ChainFixture fixture = new ChainFixture(
            Conditions.FAST,
            Map.of("x", "inner", "b", "inner", "c", "inner", "inner", "outer"),
            "200 a x b e",
            "400 x c e");

    /** The domains' message delay lengthens the inner region's timeouts, and not the outer region's. */
    @Test
    void flowAvoidsADomainOfAnInnerRegionThatAnswersNoReserve() {
        List.of("x", "b", "c").forEach(id -> fixture.cluster.getGroup(id).setMessageDelay(20 * MS));
        fixture.liar.getScript("b").commandFilter =
                commands -> commands.toBuilder().clearReserves().build();

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void unacknowledgedHopsOfADomainMakeItsInnerRegionNoLastResort() {
        fixture.liar.getScript("b").commandFilter = commands -> {
            if (commands.getHopsCount() > 0) {
                fixture.cluster.getGroup("b").injectFault(Group.Fault.PAUSE, 2_500 * MS, true);
            }
            return commands;
        };

        fixture.putFlow(fixture.createFlow("a", "e"), 2_400);

        assertThat(fixture.cluster.getOperator().findOverview().getAlarmsList())
                .filteredOn(alarm -> alarm.getKind().equals("domain_slow"))
                .map(alarm -> alarm.getSubject())
                .containsExactly("outer/inner/b");
    }
}
