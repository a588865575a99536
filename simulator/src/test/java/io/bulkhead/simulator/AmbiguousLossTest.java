package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain c of the region "middle" drops packets, and the losses do not show whether it is b or c. */
class AmbiguousLossTest {
    private static final String SERIES = "200 a b c e,200 f b,200 c d";

    private ChainFixture fixture;
    private final List<FlowSpec> flows = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"c", "middle"})
    void flowsReturnAfterARelease(String releasedId) {
        refuseFlowsAndEndBlackhole();

        fixture.cluster
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSetQuarantine(SetQuarantine.newBuilder().setDomain(releasedId)),
                        reply -> {});

        assertThat(fixture.measureMsUntil(() -> flows.stream().allMatch(fixture::isForwarding)))
                .isLessThan(2_000);
    }

    @Test
    void flowsReturnWithoutARelease() {
        refuseFlowsAndEndBlackhole();

        assertThat(fixture.measureMsUntil(() -> flows.stream().allMatch(fixture::isForwarding)))
                .isLessThan(30_000);
    }

    @Test
    void refusalNamesAnUnavailableDomain() {
        refuseFlowsAndEndBlackhole();

        assertThat(flows)
                .allMatch(flow -> fixture.getRecord(flow).getRefusal().getReason() == RefusalReason.DOMAIN_UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {SERIES + ",900 b g e,900 g d", "200 a c b e,200 f c,200 b d,900 a g b,900 f g"})
    void newFlowTakesTheDetourThroughTheHonestMember(String chains) {
        startBlackhole(chains);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.isRoutedThrough(flow, "g")).isTrue();
    }

    @Test
    void newFlowTakesTheDetourThroughTheHonestMiddleMember() {
        startBlackhole("200 a c b h e,200 f c,200 h d,900 a g b,900 f g", true);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.isRoutedThrough(flow, "g")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {SERIES + ",900 b g e,900 g d", "200 a c b e,200 f c,200 b d,900 a g b,900 f g"})
    void diverseFlowTakesTwoDetoursThroughTheHonestMember(String chains) {
        startBlackhole(chains + "," + chains + ",100 a a,100 b b,100 c c,100 g g,100 e e", true);

        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e").addDiversity(Diversity.LINK), 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.isRoutedThrough(flow, "g")).isTrue();
    }

    private void refuseFlowsAndEndBlackhole() {
        startBlackhole(SERIES);
        checkState(flows.stream().allMatch(flow -> fixture.getRecord(flow).getState() == FlowState.REFUSED));
        fixture.dropPackets(true, wire -> false);
    }

    private void startBlackhole(String chains) {
        startBlackhole(chains, false);
    }

    private void startBlackhole(String chains, boolean passesProbes) {
        fixture = new ChainFixture(
                Conditions.FAST,
                Map.of(
                        "a", "west", "f", "north", "b", "middle", "c", "middle", "g", "middle", "h", "middle", "d",
                        "south", "e", "east"),
                chains.split(",", -1));
        for (String source : List.of("a", "f")) {
            for (String destination : List.of("d", "e")) {
                IntStream.of(4, 7)
                        .forEach(priority -> flows.add(fixture.putFlow(
                                fixture.createFlow(source, destination).setPriority(priority), 300)));
            }
        }
        flows.forEach(fixture::startTraffic);
        fixture.runForMs(2_000);
        fixture.dropPackets(passesProbes, wire -> wire.from().getDomain().equals("c"));
        fixture.runForMs(13_000);
    }
}
