package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.Settings;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan is activated while another flow's update awaits a probe on the plan's route. That update is then cancelled. */
class UnverifiedActivationTest {
    private final ChainFixture fixture =
            new ChainFixture(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(8, 1)), "200 a b e", "400 a c e");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOnTheActivatedRouteIsDetected(boolean hasConcurrentUpdate) {
        FlowSpec flow = activatePlan(hasConcurrentUpdate);
        fixture.startTraffic(flow);
        fixture.runForMs(3_000);

        fixture.dropPackets(false, fixture.getWire("c")::equals);
        fixture.runForMs(2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void probeTimeoutOfAJoiningFlowDoesNotShutTheActivatedRoute(boolean hasConcurrentUpdate) {
        FlowSpec flow = activatePlan(hasConcurrentUpdate);
        fixture.liar.getScript("a").commandFilter = commands -> {
            if (commands.getProbesCount() > 0) {
                fixture.cluster.getGroup("e").injectFault(Group.Fault.PAUSE, 4_000 * MS, true);
            }
            return commands;
        };

        fixture.putFlow(createFlow(), 0);

        assertThat(fixture.measureMsUntil(() -> !fixture.isForwarding(flow))).isEqualTo(60_000);
    }

    private FlowSpec activatePlan(boolean hasConcurrentUpdate) {
        FlowSpec flow = fixture.putFlow(createFlow(), 8_000);
        fixture.dropPackets(false, fixture.getWire("c")::equals);
        FlowSpec.Builder other = createFlow().addExcludeDomains("b");
        if (hasConcurrentUpdate) {
            fixture.putFlow(other, 30);
        }
        fixture.cutLink("a-b");
        fixture.runForMs(100);
        fixture.deleteFlow(other.build(), 50);
        fixture.dropPackets(false, wire -> false);
        fixture.runForMs(3_000);
        checkState(fixture.getParentMetric("bulkhead_plan_commits_total") == 1 && fixture.isForwarding(flow));
        return flow;
    }

    /** The flow uses no interior link of its end domains. */
    private FlowSpec.Builder createFlow() {
        return fixture.createFlow("a", "e").setSource(getEndpointId("a", 1)).setDestination(getEndpointId("e", 0));
    }
}
