package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Commands;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A route fails while the parent of its source domain cannot reach that domain. */
class AbsentSourceTest {
    private record CutFlow(ChainFixture fixture, FlowSpec flow) {}

    @Test
    void routeForwardsAfterAFlapWhileItsSourceAndTheTopGroupAreDown() {
        assertThat(forwardsAfterFlap(true)).isTrue();
    }

    @Test
    void routeForwardsAfterAFlapWhileOnlyItsSourceIsDown() {
        assertThat(forwardsAfterFlap(false)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flowThatOutlastsAFlapLosesNoPacketWhenItsSourceReturns(boolean hasRegions) {
        ChainFixture fixture = createChain(hasRegions, "100 a b c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 12_000 * MS, true);
        fixture.runForMs(4_000);
        fixture.cutLink("c");
        fixture.runForMs(3_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);

        fixture.repairLink("c");
        fixture.runForMs(100);
        fixture.repeatTask(1, () -> assertThat(fixture.isForwarding(flow)).isTrue());
        fixture.runForMs(20_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(flow).hasHealth()).isFalse();
    }

    /** The bystander needs the link c-e, and gets it unless the route of the absent source works again. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void bystanderTakesTheCapacityOfARouteOnlyWhileItIsBroken(boolean hasRegions, boolean isRepaired) {
        ChainFixture fixture = createChain(hasRegions, "100 a b", "100/150 c e", "100 b c", "200 s c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        killGroup(fixture, "a");
        fixture.runForMs(4_000);
        fixture.cutLink("b");
        fixture.runForMs(1_000);
        if (isRepaired) {
            fixture.repairLink("b");
        }
        fixture.runForMs(2_000);

        FlowSpec bystander = fixture.putFlow(fixture.createFlow("s", "e"), 1_000);
        assertThat(fixture.isForwarding(bystander)).isEqualTo(!isRepaired);
        fixture.repairLink("b");
        fixture.runForMs(3_000);
        assertThat(fixture.isForwarding(flow)).isEqualTo(isRepaired);
    }

    private static ChainFixture createChain(boolean hasRegions, String... chains) {
        return new ChainFixture(Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "west") : Map.of(), chains);
    }

    /** {@code regions} has the regions of the domains a, b, c and e. */
    @ParameterizedTest
    @CsvSource({
        "'', false",
        "west west west east, false",
        "west west west east, true",
        "west east east east, false",
        "west east east east, true"
    })
    void isolatedSourceThatMissedTheNoticeSelectsItsStandby(String regions, boolean isTopGroupDown) {
        assertStandbyIsSelected(createFlowThatMissedItsNotice(regions, isTopGroupDown, "a"));
    }

    @Test
    void isolatedSourceSelectsItsStandbyBehindAnIsolatedNeighbour() {
        assertStandbyIsSelected(createFlowThatMissedItsNotice("", false, "a", "b"));
    }

    @Test
    void isolatedSourceSelectsItsStandbyAfterARestartOfTheParent() {
        CutFlow cutFlow = createFlowThatMissedItsNotice("", false, "a");
        cutFlow.fixture().cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        cutFlow.fixture().runForMs(5_000);

        assertStandbyIsSelected(cutFlow);
    }

    /** The source's session still seems to work. The flow has no other standby, so its record loses the failed path at once. */
    @ParameterizedTest
    @CsvSource({"false, 30", "false, 150", "true, 30", "true, 150"})
    void isolatedSourceSelectsItsStandbyIfTheParentRestartsRightAfterTheFailure(boolean isRefused, int delayMs) {
        ChainFixture fixture = new ChainFixture("100 a b c e", "5000 a e");
        FlowSpec flow = putProtectedFlow(fixture);
        if (isRefused) {
            fixture.putFlow(flow.toBuilder().setMaxLatencyUs(1), 3_000);
        }
        ScriptedLiar.Script source = fixture.liar.getScript("a");
        source.helloFilter = hello -> hello.toBuilder().clearHello().build();
        source.commandFilter = commands -> Commands.getDefaultInstance();
        dropNoticesToSource(fixture);
        fixture.cutLink("c");
        fixture.runForMs(delayMs);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        fixture.runForMs(5_000);
        checkState(!fixture.isForwarding(flow));

        assertStandbyIsSelected(new CutFlow(fixture, flow));
    }

    private static FlowSpec putProtectedFlow(ChainFixture fixture) {
        FlowSpec flow = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK),
                1_000);
        checkState(fixture.getRecord(flow).getPathsCount() == 2 && fixture.isRoutedThrough(flow, "c"));
        return flow;
    }

    private static void dropNoticesToSource(ChainFixture fixture) {
        fixture.fabric.setControlFrameFilter((wire, frame) ->
                !wire.to().getDomain().equals("a") || wire.from().getDomain().equals("a"));
    }

    private static CutFlow createFlowThatMissedItsNotice(
            String regions, boolean isTopGroupDown, String... isolatedIds) {
        String[] regionIds = regions.split(" ", -1);
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                regions.isEmpty()
                        ? Map.of()
                        : Map.of("a", regionIds[0], "b", regionIds[1], "c", regionIds[2], "e", regionIds[3]),
                "100 a b c e",
                "5000 a e");
        FlowSpec flow = putProtectedFlow(fixture);
        for (String domainId : isolatedIds) {
            // No replica of the domain can open a session.
            fixture.liar.getScript(domainId).helloFilter =
                    hello -> hello.toBuilder().clearHello().build();
            fixture.cluster.getGroup(domainId).closeConnections();
        }
        if (isTopGroupDown) {
            killGroup(fixture, Network.PARENT_GROUP);
        }
        fixture.runForMs(4_000);
        dropNoticesToSource(fixture);
        fixture.cutLink("c");
        fixture.runForMs(2_000);
        checkState(!fixture.isForwarding(flow));
        return new CutFlow(fixture, flow);
    }

    private static void assertStandbyIsSelected(CutFlow cutFlow) {
        ChainFixture fixture = cutFlow.fixture();
        fixture.fabric.setControlFrameFilter((wire, frame) -> true);
        fixture.runForMs(1_000);

        assertThat(fixture.isForwarding(cutFlow.flow())).isTrue();
    }

    @Test
    void failedRouteOfAnAbsentSourceHoldsNoCapacity() {
        ChainFixture fixture = new ChainFixture("100 a b", "100/150 c e", "100 b c", "200 s c", "100 s e");
        FlowSpec orphaned = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("s"), 1_000);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("s", "e"), 1_000);
        checkState(fixture.isForwarding(orphaned) && !fixture.isRoutedThrough(bystander, "c"));
        killGroup(fixture, "a");
        fixture.runForMs(4_000);

        fixture.cutLink("b");
        fixture.cutLink("s-e");
        fixture.runForMs(2_000);

        assertThat(fixture.isForwarding(bystander)).isTrue();
    }

    private static boolean forwardsAfterFlap(boolean isTopGroupDown) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("a", "west", "b", "west"), "100 a b e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        checkState(fixture.isForwarding(flow));
        killGroup(fixture, "a");
        if (isTopGroupDown) {
            killGroup(fixture, Network.PARENT_GROUP);
        }
        fixture.runForMs(4_000);
        fixture.cutLink("b");
        fixture.runForMs(1_000);
        fixture.repairLink("b");
        fixture.runForMs(5_000);
        return fixture.isForwarding(flow);
    }

    private static void killGroup(ChainFixture fixture, String groupId) {
        fixture.cluster.getGroup(groupId).injectFault(Group.Fault.KILL, 60_000 * MS, true);
    }
}
