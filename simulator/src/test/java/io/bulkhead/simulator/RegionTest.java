package io.bulkhead.simulator;

import static io.bulkhead.simulator.ContainmentFixture.createFlow;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.adversary.Behavior;
import io.bulkhead.adversary.Lie;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.BlockedFlow;
import io.bulkhead.protocol.Commands;
import io.bulkhead.protocol.DomainLeg;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.InteriorReply;
import io.bulkhead.protocol.InteriorRequest;
import io.bulkhead.protocol.LegIds;
import io.bulkhead.protocol.MemberStatus;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.Overview;
import io.bulkhead.protocol.ProbedPath;
import io.bulkhead.protocol.Scope;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.ScriptedLiar.Script;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a third tier adds, on regions west (a, b), middle (c, d) and east (e, f). West reaches east only through middle. */
class RegionTest {
    private static final Map<String, String> REGIONS =
            Map.of("a", "west", "b", "west", "c", "middle", "d", "middle", "e", "east", "f", "east");

    private final Map<String, String> linkIds = new HashMap<>();
    private final ContainmentFixture fixture = new ContainmentFixture(createNetwork(), REGIONS);
    private final Simulation simulation = fixture.simulation;
    private final OperationsClient client = new OperationsClient(simulation);

    /** Each domain has two switches. Domain c is the faster way through middle, and b has two links to a. */
    private Network createNetwork() {
        NetworkBuilder builder = new NetworkBuilder();
        Map<String, List<Switch>> switches = new HashMap<>();
        for (String id : List.of("a", "b", "c", "d", "e", "f")) {
            List<Switch> added = builder.addDomain(id, 2);
            switches.put(id, added);
            linkIds.put(
                    id, builder.addLink(added.get(0), added.get(1), id.equals("d") ? 900 : 100, WIDE_KBPS, List.of()));
        }
        for (String ends :
                List.of("a1b0", "a0b1", "a1c0", "b1c0", "a0d0", "b1d0", "c1e0", "c1f0", "d1e1", "d1f0", "e1f0")) {
            Switch from =
                    Objects.requireNonNull(switches.get(ends.substring(0, 1))).get(ends.charAt(1) - '0');
            Switch to =
                    Objects.requireNonNull(switches.get(ends.substring(2, 3))).get(ends.charAt(3) - '0');
            linkIds.put(ends, builder.addLink(from, to, ends.equals("a0b1") ? 900 : 200, WIDE_KBPS, List.of()));
        }
        return builder.build();
    }

    private String getLinkId(String name) {
        return Objects.requireNonNull(linkIds.get(name));
    }

    private void cutLink(String name) {
        simulation.fabric().setLinkCut(getLinkId(name), true, MILLISECOND_NS);
    }

    private void killGroup(String id) {
        simulation.cluster().getGroup(id).injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        fixture.runForMs(100);
    }

    private TrustState getState(String id) {
        Overview overview = Objects.requireNonNull(simulation.getOperator().findOverview());
        return overview.getMembersList().stream()
                .filter(member -> member.getId().equals(id))
                .map(MemberStatus::getStatus)
                .findAny()
                .orElseGet(() ->
                        overview.getDomains(List.of("west", "middle", "east").indexOf(id)))
                .getState();
    }

    @Test
    void reroutesInsideRegionWithoutTopGroup() {
        FlowSpec flow = createFlow(1, "a", "b");
        fixture.installFlow(flow);
        killGroup(Network.PARENT_GROUP);

        cutLink("a1b0");
        fixture.runForMs(500);

        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    /** Without its best link, the way from a to b takes 900 us inside the region, and 400 us through d. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void escalatesDetourUnlessTopGroupIsSilent(boolean isTopGroupPaused, boolean isExpectedOutside) {
        FlowSpec flow = createFlow(1, "a", "b");
        fixture.installFlow(flow);
        fixture.runForMs(3_000);
        if (isTopGroupPaused) {
            simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.PAUSE, 60 * SECOND_NS, true);
        }

        cutLink("a1b0");
        fixture.runForMs(900);

        assertThat(fixture.deliversPacket(flow)).isTrue();
        assertThat(fixture.isRoutedThrough(flow, "c") || fixture.isRoutedThrough(flow, "d"))
                .isEqualTo(isExpectedOutside);
    }

    @ParameterizedTest
    @CsvSource({"a, SWITCHES", "a, PARENT", "west, CHILDREN", "west, PARENT"})
    void reroutesWhileALeaderIsCutOffFromSomePeers(String groupId, Group.Peers peers) {
        FlowSpec flow = createFlow(1, "a", "e");
        fixture.installFlow(flow);
        simulation.cluster().getGroup(groupId).isolateLeaderFrom(peers, 60 * SECOND_NS);
        fixture.runForMs(1_500);
        assertThat(simulation.cluster().getGroup(groupId).hasReachableLeader()).isTrue();

        cutLink("a1c0");
        assertThat(fixture.deliversPacket(flow)).isFalse();
        fixture.runForMs(1_000);

        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void drainListsFlowInsideRegionThatCannotMove() {
        FlowSpec flow = createFlow(1, "a", "b");
        // Without another way to b, the region places the flow itself.
        List.of("a0b1", "b1c0", "b1d0").forEach(this::cutLink);
        fixture.runForMs(2_000);
        fixture.installFlow(flow);
        Target target = new Target(Element.Kind.LINK, getLinkId("b"), "b");

        client.setDrain(target, true);

        assertThat(client.waitUntilDrained(target).getBlockedFlowsList())
                .extracting(BlockedFlow::getId)
                .containsExactly(flow.getId());
    }

    @Test
    void regionThatIsDownDelaysOnlyTheDrainsInsideIt() {
        fixture.installFlow(createFlow(1, "a", "c"));
        Target eastDomain = new Target(Element.Kind.DOMAIN, "e", null);
        client.setDrain(eastDomain, true);
        simulation.cluster().getGroup("east").injectFault(Group.Fault.KILL, 120 * SECOND_NS, true);
        fixture.runForMs(3_000);

        for (Target target : List.of(
                new Target(Element.Kind.LINK, getLinkId("b"), "b"),
                new Target(Element.Kind.LINK, getLinkId("a1c0"), null),
                new Target(Element.Kind.DOMAIN, "d", null))) {
            client.setDrain(target, true);
            client.waitUntilDrained(target);
        }

        OperationQuery.Builder query = OperationQuery.newBuilder()
                .setGetDrainProgress(Scope.newBuilder().setElement(eastDomain.toElement()));
        assertThat(client.sendQuery(query).getDrainProgress().getUnconfirmedDomainsList())
                .containsExactly("east");
    }

    @Test
    void handsFlowUpAndTakesItBack() {
        FlowSpec flow = createFlow(1, "a", "b");
        fixture.installFlow(flow);
        cutLink("a1b0");
        cutLink("a0b1");
        simulation.quiescence().waitUntilResolved();
        assertThat(fixture.isRoutedThrough(flow, "c") || fixture.isRoutedThrough(flow, "d"))
                .isTrue();

        simulation.fabric().setLinkCut(getLinkId("a1b0"), false, MILLISECOND_NS);
        fixture.runForMs(2_000);
        killGroup(Network.PARENT_GROUP);
        cutLink("b1c0");
        cutLink("b1d0");
        fixture.runForMs(500);

        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void switchesToStandbyWithNoGroupAboveTheDomains() {
        FlowSpec flow = createFlow(1, "a", "e").toBuilder()
                .addDiversity(Diversity.DOMAIN)
                .build();
        fixture.installFlow(flow);
        assertThat(fixture.isRoutedThrough(flow, "c")).isTrue();
        List.of(Network.PARENT_GROUP, "west", "middle", "east").forEach(this::killGroup);

        cutLink("e");
        fixture.runForMs(100);

        assertThat(fixture.isRoutedThrough(flow, "d")).isTrue();
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    /** The second revision is refused, so that no update replaces the paths of the first. */
    @Test
    void alignsDirectionsWhenIngressDomainReturns() {
        FlowSpec flow = createFlow(1, "a", "e").toBuilder()
                .addDiversity(Diversity.DOMAIN)
                .setBidirectional(true)
                .build();
        fixture.installFlow(flow);
        fixture.putFlow(flow.toBuilder().setMaxLatencyUs(1).build(), 500);
        simulation.cluster().getGroup("e").injectFault(Group.Fault.KILL, SECOND_NS, true);
        fixture.runForMs(100);

        int standbyLabel = fixture.getRecord(flow).getPaths(1).getRoute().getLabel();
        Script transit = fixture.compromiseDomain("d");
        transit.reportFilter =
                report -> report.toBuilder().addFailedRoutes(standbyLabel).build();
        fixture.runForMs(5_000);

        assertThat(fixture.getRecord(flow).getPathsList()).hasSize(1);
        assertThat(fixture.getRecord(flow).getReverse().getPathsList()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"PORT_FLAP", "SESSION_FLAP", "ROUTE_FLAP", "FALSE_ACK", "STALL"})
    void routesAroundDomainThatCompletesNoUpdate(Behavior behavior) {
        FlowSpec flow = createFlow(1, "a", "f");
        fixture.compromiseDomain("c");
        simulation.cluster().setLie("c", Optional.of(Lie.of(behavior)));

        fixture.putFlow(flow, 2_500);

        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void showsUnknownHealthWhileOnlyDomainOfRegionIsPaused() {
        ContainmentFixture separate = new ContainmentFixture(
                ContainmentFixture.createDiamond(500, 1),
                Map.of("a", "west", "b", "middle", "c", "middle", "e", "east"));
        FlowSpec flow = createFlow(1, "a", "e");
        separate.installFlow(flow);

        separate.simulation.cluster().getGroup("a").injectFault(Group.Fault.PAUSE, 60 * SECOND_NS, true);
        separate.runForMs(4_000);

        assertThat(separate.getRecord(flow).getHealth().getLevel()).isEqualTo(FlowHealth.Level.UNKNOWN);
    }

    @Test
    void usesSlowDomainOnlyForFlowWithoutAlternative() {
        fixture.compromiseDomain("c");
        simulation.cluster().getGroup("c").injectFault(Group.Fault.PAUSE, 1_300 * MILLISECOND_NS, true);
        fixture.runForMs(1_500);
        FlowSpec flexible = createFlow(1, "a", "f");
        FlowSpec dependent =
                createFlow(2, "a", "f").toBuilder().addExcludeDomains("d").build();

        fixture.putFlow(flexible, 200);
        fixture.putFlow(dependent, 200);

        assertThat(fixture.isRoutedThrough(flexible, "d")).isTrue();
        assertThat(fixture.isRoutedThrough(dependent, "c")).isTrue();
    }

    @Test
    void excludesDomainWithoutItsRegion() {
        FlowSpec flow =
                createFlow(1, "a", "f").toBuilder().addExcludeDomains("c").build();
        fixture.installFlow(flow);

        assertThat(fixture.isRoutedThrough(flow, "d")).isTrue();
    }

    /** Domain c is the last of its region on every route, so only the top group sees its losses. */
    @Test
    void containsLossyDomainInsideItsRegion() {
        List<FlowSpec> flows = installCrossingFlows();
        fixture.compromiseDomain("c");
        fixture.dropData(wire -> leavesDomain(wire, "c"));
        fixture.runForMs(5_000);

        assertThat(getState("c")).isEqualTo(TrustState.SUSPECT);
        assertThat(getState("middle")).isEqualTo(TrustState.HEALTHY);
        assertThat(flows).allMatch(fixture::deliversPacket);
    }

    /** The link is after the last counter that the top group sees. */
    @Test
    void leavesLossyLinkInsideDestinationRegion() {
        List.of("c1f0", "d1f0").forEach(this::cutLink);
        fixture.runForMs(500);
        FlowSpec flow = createFlow(1, "a", "f");
        fixture.installFlow(flow);
        simulation.fabric().setLinkCut(getLinkId("c1f0"), false, MILLISECOND_NS);
        fixture.runForMs(3_000);
        assertThat(fixture.isRoutedThrough(flow, "e")).isTrue();

        fixture.compromiseDomain("e");
        simulation
                .fabric()
                .setFrameFilter((wire, frame) ->
                        !wire.link().id().equals(getLinkId("e1f0")) || !fixture.scheduler.drawChance(0.1));
        fixture.runForMs(30_000);

        assertThat(fixture.isRoutedThrough(flow, "e")).isFalse();
        assertThat(fixture.deliversPacket(flow)).isTrue();
    }

    @Test
    void suspectsRegionThatIgnoresAccusation() {
        installCrossingFlows();
        List.of("c", "d").forEach(fixture::compromiseDomain);
        fixture.liar.getScript("middle").commandFilter =
                commands -> commands.toBuilder().clearAccusations().build();
        fixture.dropData(wire -> leavesDomain(wire, "c") || leavesDomain(wire, "d"));
        fixture.runForMs(6_000);

        assertThat(getState("middle")).isEqualTo(TrustState.SUSPECT);
        FlowSpec added = createFlow(200, "a", "f");
        fixture.putFlow(added, 200);
        assertThat(fixture.getRecord(added).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
    }

    private static boolean leavesDomain(Wire wire, String id) {
        return wire.from().getDomain().equals(id) && !wire.to().getDomain().equals(id);
    }

    /** Also installs two flows from c, so that the losses have only the middle in common. */
    private List<FlowSpec> installCrossingFlows() {
        List<FlowSpec> flows = new ArrayList<>();
        for (String ends : List.of("ae", "af", "be", "bf", "ea", "fa", "eb", "fb")) {
            flows.add(createFlow(flows.size() + 1, ends.substring(0, 1), ends.substring(1)));
        }
        flows.forEach(fixture::installFlow);
        List.of(createFlow(101, "c", "a"), createFlow(102, "c", "f")).forEach(fixture::installFlow);
        return flows;
    }

    @Test
    void findsCutInsideDeadDomainAtRegionsEntry() {
        FlowSpec flow = createFlow(1, "a", "f");
        fixture.installFlow(flow);
        killGroup("c");

        cutLink("c");
        fixture.runForMs(3_000);

        assertThat(fixture.deliversPacket(flow)).isTrue();
        assertThat(getState("middle")).isEqualTo(TrustState.HEALTHY);
    }

    @Test
    void answersRequestsThatRegionIgnores() {
        FlowSpec deleted = createFlow(1, "a", "f");
        FlowSpec added = createFlow(2, "b", "f");
        fixture.installFlow(deleted);
        List.of("a", "b").forEach(fixture::compromiseDomain);
        fixture.liar.getScript("west").commandFilter = commands ->
                Commands.newBuilder().setSequence(commands.getSequence()).build();

        simulation.getOperator().deleteFlow(deleted.getId());
        fixture.putFlow(added, 5_000);

        assertThat(fixture.getRecord(added).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
        assertThat(fixture.getRecord(deleted).getState()).isEqualTo(FlowState.PENDING);
        assertThat(fixture.getRecord(deleted).getHealth().getCause()).isEqualTo(FlowHealth.Cause.REMOVAL_UNCONFIRMED);
        assertThat(fixture.getParentMetric("bulkhead_routes"))
                .as("routes that are still reserved")
                .isEqualTo(1);
    }

    @Test
    void refusesDelegatedFlowThatRegionIgnores() {
        FlowSpec flow = createFlow(1, "a", "b");
        List.of("a", "b").forEach(fixture::compromiseDomain);
        fixture.liar.getScript("west").commandFilter = commands ->
                Commands.newBuilder().setSequence(commands.getSequence()).build();

        fixture.putFlow(flow, 3_000);

        assertThat(fixture.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.DOMAIN_UNAVAILABLE);
    }

    @Test
    void quarantinesDomainInsideRegion() {
        simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSetQuarantine(SetQuarantine.newBuilder()
                                        .setDomain("c")
                                        .setQuarantined(true)),
                        reply -> {});
        fixture.runForMs(1_000);
        FlowSpec flow = createFlow(1, "a", "f");
        fixture.putFlow(flow, 500);

        assertThat(getState("c")).isEqualTo(TrustState.QUARANTINED);
        assertThat(fixture.isRoutedThrough(flow, "d")).isTrue();
    }

    @Test
    void drainsDomainInsideRegion() {
        FlowSpec transit = createFlow(1, "a", "f");
        FlowSpec ending = createFlow(2, "a", "c");
        List.of(transit, ending).forEach(fixture::installFlow);
        Target target = new Target(Element.Kind.DOMAIN, "c", null);

        client.setDrain(target, true);

        assertThat(client.waitUntilDrained(target).getBlockedFlowsList())
                .extracting(BlockedFlow::getId)
                .containsExactly(ending.getId());
        assertThat(fixture.isRoutedThrough(transit, "d")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"b, ab", "f, acf"})
    void tracesDomainsOfRegions(String destination, String expectedDomains) {
        FlowSpec flow = createFlow(1, "a", destination);
        fixture.installFlow(flow);

        ProbedPath probed = client.sendQuery(OperationQuery.newBuilder().setProbeFlow(flow.getId()))
                .getProbes()
                .getPaths(0);

        assertThat(probed.getResult()).isEqualTo(ProbedPath.Result.DELIVERED);
        assertThat(probed.getDomainPath().getLegsList())
                .extracting(DomainLeg::getDomain)
                .containsExactly(expectedDomains.split(""));
        for (DomainLeg leg : probed.getDomainPath().getLegsList()) {
            InteriorReply reply = client.askDomain(
                    leg.getDomain(),
                    InteriorRequest.newBuilder()
                            .setDescribeLegs(LegIds.newBuilder().addIds(leg.getLegId())));
            assertThat(reply.getLegs(0).getSwitchesList()).isNotEmpty();
        }
    }
}
