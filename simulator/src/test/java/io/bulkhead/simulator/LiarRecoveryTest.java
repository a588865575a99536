package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.ReplyBatch;
import io.bulkhead.protocol.Report;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.allocation.ReserveReader;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a liar has confirmed is checked when it is released. Flows from a to e cross b, or the slower c. */
class LiarRecoveryTest {
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "middle", "c", "south", "e", "east");

    enum Liar {
        DOMAIN("b", Map.of()),
        DOMAIN_IN_TRANSIT_REGION("b", REGIONS),
        DOMAIN_IN_ROUTING_REGION("b", Map.of("a", "all", "b", "all", "c", "all", "e", "all")),
        REGION("middle", REGIONS);

        final String id;

        @SuppressWarnings("ImmutableEnumChecker") // From Map.of.
        final Map<String, String> regionIds;

        Liar(String id, Map<String, String> regionIds) {
            this.id = id;
            this.regionIds = regionIds;
        }
    }

    /** The best link of b is cut, so that nothing but its word shows the latency and the capacity of the other. */
    private static ContainmentFixture createFixture(Liar liar, int latencyOfBUs, int capacityOfBKbps) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> source = builder.addDomain("a", 2);
        List<Switch> destination = builder.addDomain("e", 2);
        List<Switch> fast = builder.addDomain("b", 2);
        List<Switch> slow = builder.addDomain("c", 2);
        builder.addLink(source.get(0), source.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 100, WIDE_KBPS, List.of());
        String bestLinkId = builder.addLink(fast.get(0), fast.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(fast.get(0), fast.get(1), latencyOfBUs, capacityOfBKbps, List.of("duct"));
        builder.addLink(slow.get(0), slow.get(1), 2_000, WIDE_KBPS, List.of("duct"));
        for (List<Switch> transit : List.of(fast, slow)) {
            builder.addLink(source.get(0), transit.get(0), 500, WIDE_KBPS, List.of());
            builder.addLink(transit.get(1), destination.get(1), 500, WIDE_KBPS, List.of());
        }
        ContainmentFixture fixture = new ContainmentFixture(builder.build(), liar.regionIds);
        fixture.simulation.fabric().setLinkCut(bestLinkId, true, MILLISECOND_NS);
        fixture.runForMs(5_000);
        fixture.compromiseDomain("b");
        return fixture;
    }

    private static void startLie(ContainmentFixture fixture, String id, Behavior behavior) {
        fixture.simulation.cluster().setLie(id, Optional.of(Lie.of(behavior)));
        fixture.runForMs(300);
    }

    private static void releaseLiar(ContainmentFixture fixture, String id) {
        fixture.simulation.cluster().setLie(id, Optional.empty());
        fixture.simulation.getOperator().releaseDomain(id);
        fixture.runForMs(2_000);
    }

    @ParameterizedTest
    @EnumSource
    void movesOrRefusesFlowsAboveTheirBound(Liar liar) {
        ContainmentFixture fixture = createFixture(liar, 5_000, 100_000);
        FlowSpec movable =
                createFlow(1, "a", "e").toBuilder().setMaxLatencyUs(4_000).build();
        FlowSpec infeasible =
                createFlow(2, "a", "e").toBuilder().setMaxLatencyUs(2_000).build();
        FlowSpec tolerant = createFlow(3, "a", "e");
        startLie(fixture, liar.id, Behavior.FALSE_COSTS);
        for (FlowSpec flow : List.of(movable, infeasible, tolerant)) {
            fixture.putFlow(flow, 200);
            assertThat(fixture.isRoutedThrough(flow, "b")).isTrue();
        }

        releaseLiar(fixture, liar.id);

        assertThat(fixture.isRoutedThrough(movable, "c")).isTrue();
        assertThat(fixture.getRecord(infeasible).getRefusal().getReason()).isEqualTo(RefusalReason.LATENCY_BOUND);
        assertThat(fixture.deliversPacket(infeasible)).isTrue();
        assertThat(fixture.isRoutedThrough(tolerant, "b")).isTrue();
        assertThat(fixture.getRecord(tolerant).getPaths(0).getLatencyUs()).isEqualTo(6_000);
    }

    @Test
    void inspectsPathWhoseCommitWasUnansweredAtTheRelease() {
        ContainmentFixture fixture = createFixture(Liar.DOMAIN, 5_000, 100_000);
        FlowSpec flow =
                createFlow(1, "a", "e").toBuilder().setMaxLatencyUs(2_000).build();
        Script source = fixture.liar.getScript("a");
        Report.Builder delayed = Report.newBuilder();
        source.reportFilter = report -> {
            delayed.addAllIngresses(report.getIngressesList());
            return report.toBuilder().clearIngresses().build();
        };
        startLie(fixture, "b", Behavior.FALSE_COSTS);
        fixture.putFlow(flow, 200);
        releaseLiar(fixture, "b");

        source.sendReport(delayed);
        fixture.runForMs(2_500);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.LATENCY_BOUND);
    }

    @Test
    void disputedFailureEndsWithTheRelease() {
        ContainmentFixture fixture = createFixture(Liar.DOMAIN, 200, 100_000);
        FlowSpec flow = createFlow(1, "a", "e");
        fixture.putFlow(flow, 200);
        int expectedLabel = fixture.getRouteLabel(flow);
        startLie(fixture, "b", Behavior.PHANTOM_PORTS);
        fixture.simulation.cluster().setLie("b", Optional.empty());
        fixture.runForMs(500);

        fixture.liar.getScript("a").commandFilter =
                commands -> commands.toBuilder().clearProbes().build();
        fixture.liar.getScript("b").sendReport(Report.newBuilder().addFailedRoutes(expectedLabel));
        fixture.runForMs(50);
        fixture.liar.getScript("a").commandFilter = UnaryOperator.identity();
        releaseLiar(fixture, "b");

        assertThat(fixture.getRouteLabel(flow)).isEqualTo(expectedLabel);
    }

    @Test
    void flowAboveItsBoundStaysRefusedAfterFailover() {
        ContainmentFixture fixture = createFixture(Liar.DOMAIN, 5_000, 100_000);
        FlowSpec flow =
                createFlow(1, "a", "e").toBuilder().setMaxLatencyUs(2_000).build();
        startLie(fixture, "b", Behavior.FALSE_COSTS);
        fixture.putFlow(flow, 200);
        releaseLiar(fixture, "b");

        fixture.simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(5_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    @ParameterizedTest
    @EnumSource
    void movesNewestFlowsOffOverbookedLink(Liar liar) {
        ContainmentFixture fixture = createFixture(liar, 200, 2_500);
        List<FlowSpec> flows = overbookLink(fixture, liar, 10_000);

        releaseLiar(fixture, liar.id);

        assertThat(flows).map(flow -> fixture.isRoutedThrough(flow, "b")).containsExactly(true, true, false, false);
        assertThat(flows).allMatch(fixture::deliversPacket);
    }

    @ParameterizedTest
    @EnumSource
    void withdrawsOverbookedPathsWithoutReplacement(Liar liar) {
        ContainmentFixture fixture = createFixture(liar, 200, 2_500);
        List<FlowSpec> flows = overbookLink(fixture, liar, 2_000);

        releaseLiar(fixture, liar.id);

        assertThat(flows).map(fixture::deliversPacket).containsExactly(true, true, false, false);
        assertThat(flows.subList(2, 4))
                .map(flow -> fixture.getRecord(flow).getRefusal().getReason())
                .containsOnly(RefusalReason.NO_CAPACITY);
    }

    @Test
    void withdrawsOverbookedPathThatOnlyTheReverseDirectionHas() {
        ContainmentFixture fixture = createFixture(Liar.DOMAIN, 200, 2_500);
        FlowSpec older =
                createFlow(1, "a", "e").toBuilder().setBandwidthKbps(2_000).build();
        fixture.putFlow(older, 200);
        FlowSpec newer = createFlow(2, "e", "a").toBuilder()
                .setBidirectional(true)
                .addExcludeDomains("c")
                .build();
        fixture.compromiseDomain("e").commandFilter = commands -> {
            var changed = commands.toBuilder();
            changed.getIngressesBuilderList().forEach(Ingress.Builder::clearPaths);
            return changed.build();
        };
        startLie(fixture, "b", Behavior.FALSE_COSTS);
        fixture.putFlow(newer, 500);
        FlowKey reverse = FlowKey.listKeys(newer).get(1);
        assertThat(fixture.simulation.fabric().walkTables(reverse, false)).isNotNull();

        releaseLiar(fixture, "b");
        fixture.runForMs(3_000);

        assertThat(fixture.simulation.fabric().walkTables(reverse, false)).isNull();
        assertThat(fixture.isRoutedThrough(older, "b")).isTrue();
    }

    /** The region has admitted flows as if its link were wider, and its recovery waits for domain d. */
    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void regionWithLostDisksFindsItsOverbookedLinkAfterTheRecovery(String destination) {
        assertEvictionAfterLossOfDisks(destination, 8_000);
    }

    private static void assertEvictionAfterLossOfDisks(String destination, long absenceMs) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "d", "west"), "200/100 a b", "200 b c", "200 b d");
        Group region = fixture.cluster.getGroup("west");
        fixture.cluster.changeParentInventory(
                "west", inventory -> inventory.getBoundaryLinksBuilder(0).setReservableKbps(200));
        region.injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(5_000);
        List<FlowSpec> flows = List.of(
                fixture.putFlow(fixture.createFlow("a", destination), 1_000),
                fixture.putFlow(fixture.createFlow("a", destination), 1_000));
        assertThat(flows).allMatch(fixture::isForwarding);

        fixture.cluster.changeParentInventory(
                "west", inventory -> inventory.getBoundaryLinksBuilder(0).setReservableKbps(100));
        fixture.cluster.getGroup("d").injectFault(Group.Fault.KILL, absenceMs * MILLISECOND_NS, true);
        region.loseDisks(false, 0);
        fixture.runForMs(30_000);

        assertThat(flows).map(fixture::isForwarding).containsExactly(true, false);
    }

    /** A liar can prolong a recovery in the same way as the absent domain does. */
    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void regionFindsItsOverbookedLinkDuringARecoveryThatDoesNotEnd(String destination) {
        assertEvictionAfterLossOfDisks(destination, 60_000);
    }

    private static List<FlowSpec> overbookLink(ContainmentFixture fixture, Liar liar, int maxLatencyUs) {
        List<FlowSpec> flows = IntStream.rangeClosed(1, 4)
                .mapToObj(port -> createFlow(port, "a", "e").toBuilder()
                        .setMaxLatencyUs(maxLatencyUs)
                        .build())
                .toList();
        startLie(fixture, liar.id, Behavior.FALSE_COSTS);
        flows.subList(0, 2).forEach(flow -> fixture.putFlow(flow, 200));
        deferRepliesUntilFlowCount(fixture.liar.getScript("b"), 2);
        flows.subList(2, 4).forEach(fixture.simulation.getOperator()::putFlow);
        fixture.runForMs(200);
        assertThat(flows).allMatch(flow -> fixture.isRoutedThrough(flow, "b"));
        return flows;
    }

    /** The domain must get the Reserves of {@code flowCount} flows before the hop of any, which would overbook its link. */
    private static void deferRepliesUntilFlowCount(Script script, int flowCount) {
        Set<Long> flowKeys = new HashSet<>();
        List<ReplyBatch> deferredReplies = new ArrayList<>();
        script.commandFilter = commands -> {
            ReserveReader.listReserves(commands).stream()
                    .filter(reserve -> reserve.getPlan() == 0)
                    .forEach(reserve -> flowKeys.add(reserve.getFlowKey()));
            return commands;
        };
        script.reportFilter = report -> {
            deferredReplies.addAll(report.getRepliesList());
            Report.Builder filtered = report.toBuilder().clearReplies();
            if (flowKeys.size() >= flowCount) {
                filtered.addAllReplies(deferredReplies);
                deferredReplies.clear();
            }
            return filtered.build();
        };
    }

    @ParameterizedTest
    @EnumSource
    void findsHiddenSrlgInNewSessionWithoutRelease(Liar liar) {
        ContainmentFixture fixture = createFixture(liar, 200, 100_000);
        Script script = fixture.liar.getScript(liar.id);
        script.reportFilter = report -> {
            var hidden = report.toBuilder();
            hidden.getRepliesBuilderList()
                    .forEach(batch -> batch.getAnswersBuilderList().stream()
                            .flatMap(answer -> answer.getLegsBuilderList().stream())
                            .forEach(leg -> leg.clearSharedSrlgs()));
            return hidden.build();
        };
        FlowSpec flow =
                createFlow(1, "a", "e").toBuilder().addDiversity(Diversity.SRLG).build();
        fixture.putFlow(flow, 300);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);

        script.reportFilter = UnaryOperator.identity();
        fixture.simulation.cluster().getGroup(liar.id).closeConnections();
        fixture.runForMs(4_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORGE", "CENSOR", "FALSE_ACK"})
    void restoresFlowsThatStartInReleasedRegion(Behavior behavior) {
        ContainmentFixture fixture = createFixture(Liar.REGION, 200, 100_000);
        fixture.compromiseDomain("a");
        List<FlowSpec> flows = IntStream.rangeClosed(1, 60)
                .mapToObj(port -> createFlow(port, "a", port % 3 == 0 ? "a" : "e"))
                .toList();
        flows.subList(0, 50).forEach(flow -> fixture.putFlow(flow, 3));
        fixture.simulation.cluster().setLie("west", Optional.of(Lie.of(behavior)));
        flows.subList(50, 60).forEach(flow -> fixture.putFlow(flow, 1_000));

        releaseLiar(fixture, "west");

        assertThat(flows).allMatch(flow -> fixture.getRecord(flow).getState() == FlowState.INSTALLED);
        assertThat(flows).allMatch(fixture::deliversPacket);
    }

    @Test
    void releasedRegionDiscardsItsEvidenceButKeepsAnOperatorsQuarantine() {
        ContainmentFixture fixture = createFixture(Liar.DOMAIN_IN_ROUTING_REGION, 200, 100_000);
        fixture.compromiseDomain("c");
        fixture.simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSetQuarantine(SetQuarantine.newBuilder()
                                        .setDomain("c")
                                        .setQuarantined(true)),
                        reply -> {});
        startLie(fixture, "b", Behavior.PHANTOM_PORTS);
        fixture.runForMs(500);
        fixture.simulation.cluster().setLie("b", Optional.empty());
        FlowSpec throughB =
                createFlow(1, "a", "e").toBuilder().addExcludeDomains("c").build();
        FlowSpec throughC =
                createFlow(2, "a", "e").toBuilder().addExcludeDomains("b").build();
        List.of(throughB, throughC).forEach(flow -> fixture.putFlow(flow, 1_000));
        assertThat(fixture.getRecord(throughB).getState()).isEqualTo(FlowState.REFUSED);

        releaseLiar(fixture, "all");

        assertThat(fixture.deliversPacket(throughB)).isTrue();
        assertThat(fixture.getRecord(throughC).getState()).isEqualTo(FlowState.REFUSED);
    }

    @Test
    void forgedFailuresOfFutureRoutesEndWithTheRelease() {
        ContainmentFixture fixture = createFixture(Liar.REGION, 200, 100_000);
        FlowSpec earlier = createFlow(2, "a", "e");
        fixture.putFlow(earlier, 1_000);
        int label = fixture.getRouteLabel(earlier);
        fixture.simulation.getOperator().deleteFlow(earlier.getId());
        fixture.runForMs(1_000);
        Script script = fixture.compromiseDomain("a");
        script.commandFilter = commands -> commands.toBuilder()
                .addAllFailedRoutes(
                        IntStream.range(label + 1, label + 1_000).boxed().toList())
                .build();
        fixture.runForMs(500);
        script.commandFilter = commands -> commands;
        releaseLiar(fixture, "west");

        FlowSpec flow = createFlow(1, "a", "e");
        fixture.putFlow(flow, 1_000);

        assertThat(fixture.getRouteLabel(flow)).isBetween(label + 1, label + 999);
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }
}
