package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.ImpairedRoute;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the top group has learned from a region outlasts a new leader or a new session only while it is true. */
class RegionStatusTest {
    private final ChainFixture fixture = new ChainFixture(
            Conditions.FAST, Map.of("a", "west", "b", "west", "c", "east", "e", "east"), "200 a b c e");

    private FlowSpec startLossyFlow() {
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(2_000);
        AtomicInteger packetCount = new AtomicInteger();
        fixture.dropPackets(
                true, wire -> wire.equals(fixture.getWire("c-e")) && packetCount.getAndIncrement() % 4 == 0);
        fixture.runForMs(5_000);
        checkState(getCause(flow) == FlowHealth.Cause.PACKET_LOSS);
        return flow;
    }

    @Test
    void newLeaderKeepsShowingALossInTheLastRegion() {
        FlowSpec flow = startLossyFlow();

        replaceTopLeader();

        for (int count = 0; count < 100; count++) {
            assertThat(getCause(flow)).isEqualTo(FlowHealth.Cause.PACKET_LOSS);
            fixture.runForMs(100);
        }
    }

    /** The region cannot probe the route, so it settles packets by a timeout, which leaves its lower bounds loose. */
    @Test
    void endOfALossInTheLastRegionShowsWithinAMinute() {
        FlowSpec flow = startLossyFlow();

        fixture.dropPackets(true, wire -> false);
        fixture.runForMs(60_000);

        assertThat(getCause(flow)).isEqualTo(FlowHealth.Cause.NONE);
    }

    @Test
    void slightLossInTheLastRegionShowsWhileItLasts() {
        FlowSpec flow = startLossyFlow();
        AtomicInteger packetCount = new AtomicInteger();

        fixture.dropPackets(
                true, wire -> wire.equals(fixture.getWire("c-e")) && packetCount.getAndIncrement() % 200 == 0);

        for (int count = 0; count < 120; count++) {
            fixture.runForMs(1_000);
            assertThat(getCause(flow)).isEqualTo(FlowHealth.Cause.PACKET_LOSS);
        }
    }

    /** The route is idle, so no count of packets could clear it. */
    @ParameterizedTest
    @ValueSource(strings = {"west", "east"})
    void newLeaderClearsAnImpairmentThatItsRegionNoLongerReports(String regionId) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);
        fixture.liar
                .getScript(regionId)
                .sendReport(Report.newBuilder()
                        .addImpairedRoutes(ImpairedRoute.newBuilder()
                                .setRouteLabel(fixture.getRouteLabel(flow))
                                .setCause(FlowHealth.Cause.PACKET_LOSS)));
        fixture.runForMs(500);

        replaceTopLeader();
        checkState(getCause(flow) == FlowHealth.Cause.PACKET_LOSS);

        assertThat(fixture.measureMsUntil(() -> getCause(flow) == FlowHealth.Cause.NONE))
                .isLessThan(7_000);
    }

    private void replaceTopLeader() {
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(2_000);
    }

    private FlowHealth.Cause getCause(FlowSpec flow) {
        return fixture.getRecord(flow).getHealth().getCause();
    }

    /** The region answers the inspection that follows its release without legs. */
    @Test
    void latencyIsCorrectedIfALieOutlastsTheRelease() {
        int trueLatencyUs = getLatencyUs(fixture.putFlow(fixture.createFlow("a", "e"), 1_000));
        ScriptedLiar.Script script = fixture.liar.getScript("east");
        ContainmentFixture.falsifyCosts(script);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 5_000);
        checkState(getLatencyUs(flow) < trueLatencyUs);

        fixture.cluster.getOperator().releaseDomain("east");
        fixture.runForMs(5_000);
        script.reportFilter = UnaryOperator.identity();
        fixture.runForMs(5_000);

        assertThat(getLatencyUs(flow)).isEqualTo(trueLatencyUs);
    }

    private int getLatencyUs(FlowSpec flow) {
        return fixture.getRecord(flow).getPaths(0).getLatencyUs();
    }
}
