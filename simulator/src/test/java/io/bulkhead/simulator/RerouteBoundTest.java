package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Cuts after which a flow is not rerouted, or rightly refused, within 2 s. A failed set-up throws no AssertionError. */
class RerouteBoundTest {
    private static final long BOUND_MS = 2_000;
    private static final long PARENT_OUTAGE_MS = 3_000;
    private static final Map<String, String> REGION =
            Map.of("h", "middle", "x", "middle", "k", "middle", "c", "middle");

    /** Only the parent finds a new path across domains, and it tolerates the loss of one replica. */
    @Test
    void whileParentIsDownOnlyAStandbyTakesOverAndItsReturnReroutesInTime() {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e", "900 a d e");
        FlowSpec single = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        FlowSpec diverse = fixture.putFlow(
                fixture.createFlow("a", "e")
                        .setSource(getEndpointId("a", 1))
                        .setDestination(getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK),
                1_000);
        FlowSpec bystander = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("b"), 1_000);
        assertThat(fixture.isRoutedThrough(single, "b") && fixture.isRoutedThrough(diverse, "b"))
                .isTrue();

        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, PARENT_OUTAGE_MS * MS, true);
        fixture.cutLink("a-b");

        long switchoverMs = fixture.measureMsUntil(() -> fixture.isForwarding(diverse));
        assertRerouted(switchoverMs);
        fixture.runForMs(PARENT_OUTAGE_MS - switchoverMs);
        assertThat(fixture.isForwarding(diverse) && fixture.isForwarding(bystander))
                .isTrue();
        assertThat(fixture.isForwarding(single)).isFalse();
        assertRerouted(fixture.measureMsUntil(() -> fixture.isForwarding(single)));
    }

    @Test
    void flowIsReroutedBesideSeveralFlappingDomains() {
        assertRerouted(measureMsBesideFlappingDomains(
                List.of("x", "y"), new ChainFixture("100 a b e", "200 a x e", "300 a y e", "900 a c e")));
    }

    @Test
    void flowIsReroutedBesideFourFlappingDomains() {
        assertRerouted(measureMsBesideFlappingDomains(
                List.of("w", "x", "y", "z"),
                new ChainFixture("100 a b e", "200 a w e", "300 a x e", "400 a y e", "500 a z e", "900 a c e")));
    }

    /** The search for an alternative meets the later ones. */
    @Test
    void flowIsReroutedBesideFourStallingDomains() {
        ChainFixture fixture =
                new ChainFixture("100 a b e", "200 a w e", "300 a x e", "400 a y e", "500 a z e", "900 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        List.of("w", "x", "y", "z")
                .forEach(id -> fixture.liar.getScript(id).reportFilter =
                        report -> report.toBuilder().clearReplies().build());
        fixture.cutLink("a-b");

        assertRerouted(fixture.measureMsUntil(() -> fixture.isForwarding(flow)));
    }

    private static long measureMsBesideFlappingDomains(List<String> liarIds, ChainFixture fixture) {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        checkState(fixture.isRoutedThrough(flow, "b"));
        liarIds.forEach(id -> fixture.cluster.setLie(id, Optional.of(Lie.of(Behavior.PORT_FLAP))));
        fixture.cutLink("a-b");
        return fixture.measureMsUntil(() -> fixture.isForwarding(flow));
    }

    private static void assertRerouted(long rerouteMs) {
        checkState(rerouteMs < 10_000, "the flow was not rerouted after %s ms", rerouteMs);
        assertThat(rerouteMs).isLessThanOrEqualTo(BOUND_MS);
    }

    @Test
    void flowToPausedDomainIsReroutedOrRefused() {
        ChainFixture fixture = new ChainFixture("200 a b e", "400 a c e");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 1_000);
        checkState(fixture.isRoutedThrough(flow, "b"));
        fixture.cluster.getGroup("e").injectFault(Group.Fault.PAUSE, 10_000 * MS, true);

        fixture.cutLink("a-b");

        assertThat(fixture.measureMsUntil(() ->
                        fixture.isForwarding(flow) || fixture.getRecord(flow).getState() == FlowState.REFUSED))
                .isLessThanOrEqualTo(BOUND_MS);
    }

    @Test
    void regionReroutesAroundDomainThatDropsEverything() {
        checkState(measureMsAroundBlackhole(Map.of(), Behavior.BLACKHOLE) <= BOUND_MS);

        assertThat(measureMsAroundBlackhole(REGION, Behavior.BLACKHOLE)).isLessThanOrEqualTo(BOUND_MS);
    }

    @Test
    void regionReroutesAroundDomainThatForwardsOnlyProbes() {
        checkState(measureMsAroundBlackhole(Map.of(), Behavior.SELECTIVE_BLACKHOLE) <= BOUND_MS);

        assertThat(measureMsAroundBlackhole(REGION, Behavior.SELECTIVE_BLACKHOLE))
                .isLessThanOrEqualTo(BOUND_MS);
    }

    /** After the cut, the best path crosses the liar x between two honest domains, and the only other crosses c. */
    private static long measureMsAroundBlackhole(Map<String, String> regionIds, Behavior behavior) {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, regionIds, "100 a b e", "200 a h x k e", "600 h c k");
        FlowSpec flow = fixture.startFlow("a", "e");
        fixture.runForMs(1_000);
        checkState(fixture.isRoutedThrough(flow, "b"));
        fixture.cluster.setLie("x", Optional.of(Lie.of(behavior)));
        fixture.cutLink("a-b");
        return fixture.measureMsUntil(() -> fixture.isForwarding(flow) && fixture.isRoutedThrough(flow, "c"));
    }

    @Test
    void flowIsReroutedAroundSwitchThatHangsWithItsConnectionOpen() {
        assertReroutedAroundHungSwitches(1);
    }

    @Test
    void flowIsReroutedAroundTwoSwitchesThatHang() {
        assertReroutedAroundHungSwitches(2);
    }

    /** Switch 0 reaches switch 1 through any other, with increasing latency. The first is cut off, and only the last responds. */
    private static void assertReroutedAroundHungSwitches(int hungSwitchCount) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 4 + hungSwitchCount);
        List<String> linkIds = new ArrayList<>();
        for (int index = 2; index < switches.size(); index++) {
            linkIds.add(builder.addLink(switches.get(0), switches.get(index), 100 * index, WIDE_KBPS, List.of()));
            builder.addLink(switches.get(index), switches.get(1), 100, WIDE_KBPS, List.of());
        }
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        FlowSpec flow = ContainmentFixture.createFlow(1, "a", "a");
        fixture.putFlow(flow, 3_000);
        checkState(fixture.deliversPacket(flow));
        switches.subList(3, 3 + hungSwitchCount)
                .forEach(hung -> fixture.simulation
                        .fabric()
                        .getSwitch(hung.id())
                        .getHost()
                        .setPaused(true));

        fixture.simulation.fabric().setLinkCut(linkIds.get(0), true, MS);
        fixture.runForMs(BOUND_MS);
        boolean isReroutedInTime = fixture.deliversPacket(flow);

        fixture.runForMs(3_000);
        checkState(fixture.deliversPacket(flow));
        assertThat(isReroutedInTime).isTrue();
    }
}
