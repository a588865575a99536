package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AbsentRegionDrainTest {
    /** A gateway answers {@code OVERLOADED} with 429, and the API specifies 503 for a group that does not answer. */
    @Test
    void drainInAnAbsentRegionIsNotReportedAsOverload() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("b", "middle", "c", "middle"), "200 a b c e");
        fixture.cluster.getGroup("middle").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        fixture.runForMs(3_000);
        RegionDrain.Builder drain = RegionDrain.newBuilder()
                .setRegion("middle")
                .setChange(OperationsClient.createChange(new Target(Element.Kind.DOMAIN, "b", null), true));
        List<Outcome> outcomes = new ArrayList<>();

        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setQuery(OperationQuery.newBuilder().setCheckRegionDrain(drain)),
                        reply -> outcomes.add(reply.getOutcome()));
        fixture.runForMs(10_000);

        checkState(outcomes.size() == 1);
        assertThat(outcomes.get(0).getCode()).isNotEqualTo(Outcome.Code.OVERLOADED);
    }
}
