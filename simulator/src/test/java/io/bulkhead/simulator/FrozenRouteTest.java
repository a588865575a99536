package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Hop;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A flow that leaves a route with an orphan takes its reservation along, and the orphan keeps its own. */
class FrozenRouteTest {
    private static final int LARGE_KBPS = 1_800;
    private static final int SMALL_KBPS = 50;

    /** The latest hop that domain c has been sent, by route label. */
    private final Map<Integer, Hop> hops = new HashMap<>();

    private ChainFixture chain;
    private FlowSpec large;
    private FlowSpec small;
    private int frozenLabel;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takenOverOrphanIsReservedOnce(boolean hasRegions) {
        start(hasRegions);
        getParent().saveBackup();
        putFlows();
        restoreParent();

        chain.putFlow(large.toBuilder(), 8_000);

        assertReservedOnce();
        chain.cluster.getGroup(hasRegions ? "east" : "c").closeConnections();
        chain.runForMs(4_000);
        assertReservedOnce();
        getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(8_000);
        assertReservedOnce();
        chain.putFlow(small.toBuilder(), 8_000);
        assertThat(new OrphanClient(chain).listOrphans()).isEmpty();
        assertThat(sumHopRatesKbps()).isEqualTo(LARGE_KBPS + SMALL_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void modifiedStoredFlowIsReservedOnce(boolean hasRegions) {
        start(hasRegions);
        chain.putFlow(large.toBuilder(), 1_000);
        getParent().saveBackup();
        putFlows();
        restoreParent();

        chain.putFlow(large.toBuilder().setMaxLatencyUs(40_000), 8_000);

        assertReservedOnce();
    }

    /** The next leader has no record of the path that has left. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failoverBeforeTheReductionReservesNothingTwice(boolean hasRegions) {
        start(hasRegions);
        getParent().saveBackup();
        putFlows();
        failOverDuringTakeover();
    }

    @Test
    void failoverReservesNothingTwiceForASourceWithoutRequests() {
        start(false);
        getParent().saveBackup();
        putFlows();
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        failOverDuringTakeover();
    }

    @Test
    void failoverReservesNothingTwiceForASourceWithAnUnreadSwitch() {
        start(false);
        String source = NetworkBuilder.getEndpointId("a", 1);
        large = large.toBuilder().setSource(source).build();
        small = small.toBuilder().setSource(source).build();
        getParent().saveBackup();
        putFlows();
        chain.getWire("a").from().getHost().setIsolated(true);
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        failOverDuringTakeover();
    }

    /** The stored flow's path is unconfirmed, and the orphan at the unread switch is not listed. Both keep their rate. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 20", "false, 60", "false, 150", "true, 20"})
    void failoverDuringAMoveKeepsExactlyTheRatesOfAnUnreadSwitch(boolean hasRegions, int failoverDelayMs) {
        start(hasRegions);
        large = large.toBuilder()
                .setSource(NetworkBuilder.getEndpointId("a", 1))
                .build();
        chain.putFlow(chain.createFlow("a", "c").setBandwidthKbps(SMALL_KBPS), 1_000);
        getParent().saveBackup();
        putFlows();
        chain.getWire("a").from().getHost().setIsolated(true);
        chain.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        restoreParent();
        chain.putFlow(large.toBuilder(), 0);
        chain.measureMsUntil(() -> hops.size() > 1);
        chain.runForMs(failoverDelayMs);

        for (int count = 0; count < 2; count++) {
            getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
            chain.runForMs(12_000);

            assertThat(hops.get(frozenLabel).getRateKbps()).isEqualTo(2 * SMALL_KBPS);
            assertThat(hops.get(chain.getRouteLabel(large)).getRateKbps()).isEqualTo(LARGE_KBPS);
        }
    }

    /** A recovering leader cannot tell that its disks are old, so it applies their reduction again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDisksOfAMoveThrottleNoLaterFlow(boolean restartsAfterThaw) {
        start(false);
        getParent().saveBackup();
        putFlows();
        restoreParent();
        chain.putFlow(large.toBuilder(), 3_000);
        getParent().saveBackup();
        chain.deleteFlow(large, 2_000);
        chain.putFlow(small.toBuilder(), 8_000);
        if (restartsAfterThaw) {
            getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
            chain.runForMs(8_000);
        }
        int laterLabel = chain.getRouteLabel(chain.putFlow(chain.createFlow("a", "c"), 2_000));
        long laterKbps = hops.get(laterLabel).getRateKbps();

        getParent().loseDisks(true, SECOND_NS);
        chain.runForMs(12_000);

        assertThat(hops.get(laterLabel).getRateKbps()).isEqualTo(laterKbps);
    }

    /** The dead switch has a flow on the route, and its neighbour drops its packets. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadSwitchFreezesNoRouteBeyondItsFenceAfterAPowerLoss(boolean hasRegions) {
        start(hasRegions);
        chain.putFlow(large.toBuilder(), 1_000);
        chain.putFlow(small.toBuilder().setSource(NetworkBuilder.getEndpointId("a", 1)), 1_000);

        chain.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 2 * SECOND_NS, true));
        chain.fabric.getDomainSwitches("a").forEach(node -> chain.fabric.setSwitchDown(node, true, ChainFixture.MS));
        chain.runForMs(1_000);
        chain.fabric.setSwitchDown(chain.getWire("a").to(), false, ChainFixture.MS);
        chain.runForMs(20_000);

        assertThat(chain.getRecord(small).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(sumHopRatesKbps()).isEqualTo(SMALL_KBPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadSwitchFreezesNoRouteBeyondItsFenceAfterLostDisks(boolean hasRegions) {
        start(hasRegions);
        String source = NetworkBuilder.getEndpointId("a", 1);
        int label = chain.getRouteLabel(chain.putFlow(small.toBuilder().setSource(source), 1_000));
        chain.cluster.getGroups().forEach(Group::saveBackup);
        chain.putFlow(large.toBuilder(), 1_000);
        SwitchNode dead = chain.getWire("a").from();

        chain.cluster.getGroups().forEach(group -> group.restoreBackup(2 * SECOND_NS));
        chain.fabric.setSwitchDown(dead, true, ChainFixture.MS);
        chain.runForMs(20_000);

        assertThat(hops.get(label).getRateKbps()).isEqualTo(SMALL_KBPS);
        FlowSpec later =
                chain.putFlow(chain.createFlow("a", "c").setSource(source).setBandwidthKbps(LARGE_KBPS), 3_000);
        assertThat(chain.getRouteLabel(later)).isEqualTo(label);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void deadSwitchWithALinkInsideItsRegionKeepsNoCapacity() {
        checkState(reusesCapacityOfDeadSwitch(Map.of("a", "west", "b", "west", "x", "east", "c", "east")));

        assertThat(reusesCapacityOfDeadSwitch(Map.of("a", "west", "b", "west", "x", "west", "c", "east")))
                .isTrue();
    }

    /** The dead switch is the ingress of a flow that fills the link from b to c, and has a link to x. */
    private static boolean reusesCapacityOfDeadSwitch(Map<String, String> regionIds) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, "200 a b", "200/2000 b c", "200 x a");
        FlowSpec lost = fixture.putFlow(fixture.createFlow("a", "c").setBandwidthKbps(LARGE_KBPS), 1_000);
        checkState(fixture.isForwarding(lost));

        fixture.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 2 * SECOND_NS, true));
        fixture.fabric
                .getDomainSwitches("a")
                .forEach(node -> fixture.fabric.setSwitchDown(node, true, ChainFixture.MS));
        fixture.runForMs(1_000);
        fixture.fabric.setSwitchDown(fixture.getWire("a").to(), false, ChainFixture.MS);
        fixture.runForMs(20_000);

        return fixture.isForwarding(fixture.putFlow(fixture.createFlow("b", "c").setBandwidthKbps(LARGE_KBPS), 30_000));
    }

    private void failOverDuringTakeover() {
        restoreParent();
        chain.putFlow(large.toBuilder(), 0);
        chain.measureMsUntil(() -> hops.size() > 1 && chain.getRecord(large).getState() == FlowState.INSTALLED);
        assertThat(hops.get(frozenLabel).getRateKbps()).isEqualTo(LARGE_KBPS + SMALL_KBPS);

        getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(8_000);

        assertReservedOnce();
    }

    /** The logged path was gone before the survey, so the hop's rate does not include it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pathThatOnlyTheBackupHasLowersNoHop(boolean hasRegions) {
        start(hasRegions);
        putFlows();
        getParent().saveBackup();
        chain.deleteFlow(large, 2_000);
        chain.putFlow(small.toBuilder().setBandwidthKbps(2 * SMALL_KBPS), 2_000);

        restoreParent();

        assertThat(hops.get(frozenLabel).getRateKbps()).isEqualTo(2 * SMALL_KBPS);
    }

    private void start(boolean hasRegions) {
        chain = new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east") : Map.of(),
                "200 a b",
                "200/2000 b c");
        chain.liar.getScript("c").commandFilter = commands -> {
            commands.getHopsList().forEach(hop -> hops.put(hop.getRouteLabel(), hop));
            return commands;
        };
        large = chain.createFlow("a", "c").setBandwidthKbps(LARGE_KBPS).build();
        small = chain.createFlow("a", "c").setBandwidthKbps(SMALL_KBPS).build();
    }

    private void putFlows() {
        chain.putFlow(large.toBuilder(), 1_000);
        frozenLabel = chain.getRouteLabel(chain.putFlow(small.toBuilder(), 1_000));
        chain.repeatTask(5, () -> assertThat(chain.isForwarding(small)).isTrue());
    }

    private void restoreParent() {
        getParent().restoreBackup(SECOND_NS);
        chain.runForMs(12_000);
    }

    private Group getParent() {
        return chain.cluster.getGroup(Network.PARENT_GROUP);
    }

    private long sumHopRatesKbps() {
        return hops.values().stream().mapToLong(Hop::getRateKbps).sum();
    }

    private void assertReservedOnce() {
        assertThat(chain.getRecord(large).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(hops.get(frozenLabel).getRateKbps()).isEqualTo(SMALL_KBPS);
        assertThat(sumHopRatesKbps()).isEqualTo(LARGE_KBPS + SMALL_KBPS);
    }
}
