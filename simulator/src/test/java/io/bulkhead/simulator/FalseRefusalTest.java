package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows that are refused although they have a compliant path. A failed set-up throws no AssertionError. */
class FalseRefusalTest {
    private static final int LABEL_TABLE = 2;

    @Test
    void flowSharesTheSegmentsOfAFullLabelTable() {
        checkState(putFlowAcrossFullTable(3, false) == FlowState.INSTALLED);

        assertThat(putFlowAcrossFullTable(3, true)).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowSharesASegmentWhoseLegDivergesAfterTheFullSwitch() {
        checkState(putFlowAcrossFullTable(4, false) == FlowState.INSTALLED);

        assertThat(putFlowAcrossFullTable(4, true)).isEqualTo(FlowState.INSTALLED);
    }

    /** Both legs cross the switch with the full table. The longer has its entry there already, and the shorter has none. */
    private static FlowState putFlowAcrossFullTable(int switchCount, boolean hasShorterLeg) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", switchCount);
        int lastIndex = switchCount - 1;
        for (int index = 1; index < lastIndex; index++) {
            builder.addLink(switches.get(index - 1), switches.get(index), 100, WIDE_KBPS, List.of());
        }
        builder.addLink(switches.get(lastIndex - 1), switches.get(lastIndex), 500, WIDE_KBPS, List.of());
        String shorterLinkId =
                builder.addLink(switches.get(lastIndex - 1), switches.get(lastIndex), 100, WIDE_KBPS, List.of());
        ContainmentFixture fixture = new ContainmentFixture(builder.build());
        Fabric fabric = fixture.simulation.fabric();
        fabric.setLinkCut(shorterLinkId, true, MS);
        fixture.runForMs(1_000);
        fixture.putFlow(createLocalFlow(1, lastIndex), 3_000);
        SwitchTables tables = fabric.getSwitch(switches.get(1).id()).getTables();
        tables.setMaxEntryCount(LABEL_TABLE, tables.getFlowTable(LABEL_TABLE).getEntryCount());
        fabric.setLinkCut(shorterLinkId, !hasShorterLeg, MS);
        fixture.runForMs(5_000);
        FlowSpec flow = createLocalFlow(2, lastIndex);
        fixture.putFlow(flow, 5_000);
        return fixture.getRecord(flow).getState();
    }

    private static FlowSpec createLocalFlow(int port, int destinationIndex) {
        return TestNetworks.createFlow(port, 1_000).toBuilder()
                .setSource(getEndpointId("a", 0))
                .setDestination(getEndpointId("a", destinationIndex))
                .build();
    }

    /** The pause ends before the domain's session does, so the region's costs never change. */
    @ParameterizedTest
    @CsvSource({"c, 2500", "c, 3500", "c, 4500", "e, 4500"})
    void flowIsRetriedOnceALateDomainOfARegionAnswers(String domainId, int pauseMs) {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, Map.of("b", "east", "c", "east", "e", "east"), "200 a b c e");
        fixture.cluster.getGroup(domainId).injectFault(Group.Fault.PAUSE, pauseMs * MS, true);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), pauseMs - 10);
        checkState(fixture.getRecord(flow).getState() == FlowState.REFUSED);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(flow))).isLessThan(1_500);
    }

    @Test
    void slowHonestRegionCausesNoRefusal() {
        assertThat(listStatesThroughSlowRegion("200 a b c e")).doesNotContain(FlowState.REFUSED);
    }

    @Test
    void slowHonestRegionCausesNoRefusalBesideAFullLink() {
        assertThat(listStatesThroughSlowRegion("200 a b c e", "200/50 a d e")).doesNotContain(FlowState.REFUSED);
    }

    @Test
    void slowHonestRegionCausesNoRefusalBesideAFullDomain() {
        assertThat(listStatesThroughSlowRegion("200 a b c e", "100/50 d", "900 a d e"))
                .doesNotContain(FlowState.REFUSED);
    }

    /** The installation takes longer than a deadline, as that of most flows does in a storm. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void faultyDomainCausesNoRefusalOfOtherFlowsThatEndInItsRegion(boolean isQuarantined) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("b", "middle", "e", "middle", "x", "middle"), "200 a b e", "900 b x e");
        if (isQuarantined) {
            fixture.quarantineDomain("x");
        } else {
            fixture.cluster.getGroup("x").injectFault(Group.Fault.PAUSE, 60_000 * MS, true);
        }
        fixture.runForMs(3_000);

        assertThat(listStatesThroughSlowRegion(fixture)).doesNotContain(FlowState.REFUSED);
    }

    private static Set<FlowState> listStatesThroughSlowRegion(String... chains) {
        return listStatesThroughSlowRegion(
                new ChainFixture(Conditions.FAST, Map.of("b", "middle", "c", "middle"), chains));
    }

    private static Set<FlowState> listStatesThroughSlowRegion(ChainFixture fixture) {
        fixture.cluster.getGroup("middle").setMessageDelay(200 * MS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 100);
        List<FlowState> states = new ArrayList<>();
        fixture.repeatTask(50, () -> states.add(fixture.getRecord(flow).getState()));

        fixture.runForMs(15_000);

        checkState(fixture.isForwarding(flow), states);
        return Set.copyOf(states);
    }

    /** At 200 ms it answers the Reserve in time, and then stalls. */
    @Test
    void flowThatNeedsAStallingRegionIsRefusedWithinTwoDeadlines() {
        ChainFixture fixture = new ChainFixture(Conditions.FAST, Map.of("b", "middle", "c", "middle"), "200 a b c e");
        Group region = fixture.cluster.getGroup("middle");
        region.setMessageDelay(200 * MS);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "e"), 900);

        region.injectFault(Group.Fault.PAUSE, 10_000 * MS, true);
        fixture.runForMs(1_300);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.REFUSED);
    }

    @Test
    void regionReusesCapacityOfFailedRouteWhileTopGroupIsDown() {
        checkState(reroutesOntoLinkOfFailedRoute("a", false));

        assertThat(reroutesOntoLinkOfFailedRoute("a", true)).isTrue();
    }

    @Test
    void regionReusesCapacityOfFailedTransitRouteWhileTopGroupIsDown() {
        checkState(reroutesOntoLinkOfFailedRoute("s", false));

        assertThat(reroutesOntoLinkOfFailedRoute("s", true)).isTrue();
    }

    @Test
    void routeThatItsRegionRemovedRegainsNoCapacityWhenTheTopGroupReturns() {
        ChainFixture fixture = createRegionWithNarrowLink();
        FlowSpec inner = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        FlowSpec outer = fixture.putFlow(fixture.createFlow("a", "e").addExcludeDomains("c"), 1_000);
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 8_000 * MS, true);
        fixture.cutLink("b-e");
        fixture.runForMs(3_000);
        fixture.cutLink("a-c");
        fixture.repairLink("b-e");
        fixture.runForMs(12_000);

        assertThat(List.of(inner, outer)).map(fixture::isForwarding).containsExactly(true, false);
        assertThat(fixture.getRecord(outer).getState()).isEqualTo(FlowState.REFUSED);
        fixture.deleteFlow(inner, 3_000);
        assertThat(fixture.isForwarding(outer)).isTrue();
    }

    private static ChainFixture createRegionWithNarrowLink() {
        return new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "c", "west"), "900/150 a b", "100 s a c b e");
    }

    /** The link a-b has capacity for one flow, and the route of the flow that had it has failed. */
    private static boolean reroutesOntoLinkOfFailedRoute(String sourceDomain, boolean isTopGroupDown) {
        ChainFixture fixture = createRegionWithNarrowLink();
        FlowSpec inner = fixture.putFlow(fixture.createFlow("a", "b"), 1_000);
        FlowSpec outer = fixture.putFlow(fixture.createFlow(sourceDomain, "e").addExcludeDomains("c"), 1_000);
        checkState(fixture.isRoutedThrough(inner, "c") && fixture.isForwarding(outer));
        if (isTopGroupDown) {
            fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 60_000 * MS, true);
        }
        fixture.cutLink("b-e");
        fixture.runForMs(3_000);
        fixture.cutLink("a-c");
        fixture.runForMs(10_000);
        return fixture.isForwarding(inner);
    }

    /** The first member crosses x, and the second needs the duct. The claim may be true, so the first cannot show as installed. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void falseSharedSrlgRefusesNoOtherGroupMember(boolean hasRegion, boolean isPinned) {
        ChainFixture fixture = createDuctFixture(hasRegion, "200 a x e");
        FlowSpec first = fixture.putFlow(createMember(fixture).setPinned(isPinned), 1_000);
        checkState(fixture.isRoutedThrough(first, "x"));
        fixture.repeatTask(5, () -> assertThat(fixture.isForwarding(first)).isTrue());

        FlowSpec second =
                fixture.putFlow(createMember(fixture).setPinned(isPinned).addExcludeDomains("x"), 1_000);

        for (boolean restartsParent : new boolean[] {true, false}) {
            for (int index = 0; index < 100; index++) {
                assertThat(fixture.getRecord(second).getState()).isEqualTo(FlowState.INSTALLED);
                assertThat(fixture.isForwarding(second)).isTrue();
                fixture.runForMs(100);
            }
            assertThat(fixture.getRecord(first).getState()).isEqualTo(FlowState.REFUSED);
            if (restartsParent) {
                fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 0, true);
            }
        }
        // x was quarantined for naming the duct in answer to a request that excludes it.
        fixture.liar.getScript("x").reportFilter = report -> report;
        fixture.cluster.getOperator().releaseDomain("x");
        fixture.deleteFlow(second, 5_000);
        assertThat(fixture.getRecord(first).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** The duct is inside c, so the contract of the region of x has it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void srlgOfAnotherDomainsContractRefusesNoOtherGroupMember(boolean restartsParent) {
        ChainFixture fixture = createDuctFixture(true, "0/1000000/duct c", "200 a x e");
        FlowSpec first = fixture.putFlow(createMember(fixture), 1_000);
        checkState(fixture.isRoutedThrough(first, "x"));
        if (restartsParent) {
            // The new leader inspects the path, and x repeats its claim.
            UnaryOperator<Report> forgeAnswers = fixture.liar.getScript("x").reportFilter;
            fixture.liar.getScript("x").reportFilter = report -> {
                Report.Builder forged = forgeAnswers.apply(report).toBuilder();
                forged.getInspectionRepliesBuilderList()
                        .forEach(reply -> reply.getLegsBuilderList().forEach(leg -> leg.addSharedSrlgs(0)));
                return forged.build();
            };
            fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 0, true);
            fixture.runForMs(5_000);
        }

        FlowSpec second = fixture.putFlow(createMember(fixture).addExcludeDomains("x"), 5_000);

        assertThat(fixture.getRecord(second).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(first).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.isForwarding(first)).isTrue();
    }

    /** The duct is on the interior link of a, which the first member does not use: it starts at the second switch. */
    @Test
    void srlgOfTheSourcesContractRefusesNoOtherGroupMember() {
        ChainFixture fixture = createDuctFixture(false, "0/1000000/duct a", "200 a x e");
        FlowSpec first = fixture.putFlow(createMember(fixture), 1_000);
        checkState(fixture.isRoutedThrough(first, "x"));

        FlowSpec second = fixture.putFlow(createMember(fixture).addExcludeDomains("x"), 5_000);

        assertThat(fixture.getRecord(second).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(first).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.isForwarding(first)).isTrue();
    }

    /** The claim may be true, and the contract out of date. */
    @Test
    void memberAvoidsAnUncontractedSrlgIfItCan() {
        ChainFixture fixture = createDuctFixture(false, "200 a x e", "900 a d e");
        FlowSpec first = fixture.putFlow(createMember(fixture), 1_000);

        FlowSpec second = fixture.putFlow(createMember(fixture), 5_000);

        assertThat(fixture.isRoutedThrough(second, "d")).isTrue();
        assertThat(fixture.getRecord(first).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatNeedsAContractedSrlgDisplacesNoOther(boolean hasRegion) {
        ChainFixture fixture = createDuctFixture(hasRegion, "200/1000000/duct a x e");
        FlowSpec first = fixture.putFlow(createMember(fixture), 1_000);

        FlowSpec second = fixture.putFlow(createMember(fixture), 5_000);

        assertThat(fixture.isForwarding(second)).isTrue();
        assertThat(fixture.getRecord(second).getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
        assertThat(fixture.getRecord(second).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.getRecord(first).getState()).isEqualTo(FlowState.INSTALLED);

        fixture.deleteFlow(first, 5_000);
        assertThat(fixture.getRecord(second).getState()).isEqualTo(FlowState.INSTALLED);
    }

    /** Both members need the link inside a, and the first can never verify its path. */
    @Test
    void memberThatNeedsABlackholeDoesNotBlockItsGroup() {
        ChainFixture fixture =
                new ChainFixture(Conditions.FAST, Map.of("a", "all", "b", "all", "e", "all"), "200 a b e");
        fixture.dropPackets(false, wire -> wire.to().getDomain().equals("b"));
        fixture.putFlow(fixture.createFlow("a", "e").setDiversityGroup("group").setPriority(6), 300);

        FlowSpec second = fixture.putFlow(fixture.createFlow("a", "a").setDiversityGroup("group"), 2_000);

        assertThat(fixture.isForwarding(second)).isTrue();
    }

    /** The links of c are in a duct, which x names on each of its legs. */
    private static ChainFixture createDuctFixture(boolean hasRegion, String... otherChains) {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST,
                hasRegion ? Map.of("x", "middle", "c", "middle") : Map.of(),
                ObjectArrays.concat(otherChains, "400/1000000/duct a c e"));
        fixture.liar.getScript("x").reportFilter = report -> {
            Report.Builder forged = report.toBuilder();
            forged.getRepliesBuilderList()
                    .forEach(batch -> batch.getAnswersBuilderList().stream()
                            .flatMap(answer -> answer.getLegsBuilderList().stream())
                            .forEach(leg -> leg.addSharedSrlgs(0)));
            return forged.build();
        };
        return fixture;
    }

    private static FlowSpec.Builder createMember(ChainFixture fixture) {
        return fixture.createFlow("a", "e")
                .setSource(getEndpointId("a", 1))
                .setDestination(getEndpointId("e", 0))
                .setDiversityGroup("group");
    }
}
