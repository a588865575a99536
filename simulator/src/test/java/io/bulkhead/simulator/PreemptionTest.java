package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.ChainFixture.MS;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.IpProtocol;
import io.bulkhead.model.Receivers;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.ChangeCause;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InspectionReply;
import io.bulkhead.protocol.LegProperties;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.Report;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full link has 1,000 kbit/s. The random scenarios check that no link is overloaded meanwhile. */
class PreemptionTest {
    private static final int URGENT = 7;

    private ChainFixture fixture;

    /** The full link is a boundary link, or inside the first, a middle or the last domain. */
    @ParameterizedTest
    @CsvSource({
        "200/1000 a b, false", "200/1000 b e, false", "0/1000 a, false", "0/1000 b, false", "0/1000 e, false",
        "200/1000 a b, true", "200/1000 b e, true", "0/1000 a, true", "0/1000 b, true", "0/1000 e, true"
    })
    void onlyTheNeededFlowsOfTheLowestPriorityYieldAndThenReturn(String fullLink, boolean hasRegions) {
        start(
                hasRegions,
                fullLink,
                fullLink.endsWith("a b") ? "200 b e" : fullLink.endsWith("b e") ? "200 a b" : "200 a b e");
        FlowSpec ordinary = installFlow(createFlow("a", "e", 200, 0));
        FlowSpec higher = installFlow(createFlow("a", "e", 200, 2).setPreemptible(true));
        FlowSpec narrow = installFlow(createFlow("a", "e", 100, 1).setPreemptible(true));
        FlowSpec wide = installFlow(createFlow("a", "e", 400, 1).setPreemptible(true));
        FlowSpec opposite = installFlow(createFlow("e", "a", 900, 0)
                .setPreemptible(true)
                .setSource(getEndpointId("e", 1))
                .setDestination(getEndpointId("a", 0)));
        List<PathRecord> paths = listPaths(ordinary, higher, narrow, opposite);
        List<FlowState> urgentStates = new ArrayList<>();

        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 450, URGENT), 50);
        fixture.measureMsUntil(() -> {
            urgentStates.add(fixture.cluster.getOperator().findState(urgent.getId()));
            return fixture.isForwarding(urgent);
        });
        fixture.runForMs(5_000);

        assertThat(urgentStates).doesNotContain(FlowState.REFUSED).hasSizeLessThan(200);
        assertInstalled(urgent);
        assertPreempted(wide);
        assertThat(fixture.getRecord(wide).getRefusal().getDetail()).contains(urgent.getId());
        assertThat(listPaths(ordinary, higher, narrow, opposite)).isEqualTo(paths);

        fixture.deleteFlow(urgent, 2_000);
        assertInstalled(wide);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noFlowYieldsUnlessItIsPreemptibleLessUrgentAndEnough(boolean hasRegions) {
        start(hasRegions, "0/1000 b", "200 a b e");
        FlowSpec ordinary = installFlow(createFlow("a", "e", 500, 0));
        FlowSpec preemptible = installFlow(createFlow("a", "e", 500, 3).setPreemptible(true));
        List<PathRecord> paths = listPaths(ordinary, preemptible);

        FlowSpec tooWide = fixture.putFlow(createFlow("a", "e", 501, URGENT), 0);
        FlowSpec equal = fixture.putFlow(createFlow("a", "e", 100, 3), 2_500);

        assertThat(List.of(tooWide, equal))
                .allSatisfy(
                        flow -> assertThat(fixture.getRecord(flow).getRefusal().getReason())
                                .isEqualTo(RefusalReason.NO_CAPACITY));
        fixture.runForMs(20_000);
        assertThat(listPaths(ordinary, preemptible)).isEqualTo(paths);
    }

    /** Unrelated requests cause futile trials, and so a long delay. */
    @ParameterizedTest
    @CsvSource({
        "0/1000 b, 200 a b e, false",
        "200/1000 a b, 200 b e, false",
        "0/1000 b, 200 a b e, true",
        "200/1000 a b, 200 b e, true"
    })
    void refusedFlowPreemptsWithinTwoSecondsOfADeleteThatMakesItFit(
            String fullLink, String otherLinks, boolean hasRegions) {
        start(hasRegions, fullLink, otherLinks);
        FlowSpec ordinary = fixture.putFlow(createFlow("a", "e", 500, 0), 1_500);
        fixture.putFlow(createFlow("a", "e", 500, 3).setPreemptible(true), 1_500);
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 501, URGENT), 0);
        for (int count = 0; count < 20; count++) {
            fixture.putFlow(createFlow("e", "e", 20, 0), 1_000);
        }
        checkState(fixture.getRecord(urgent).getState() == FlowState.REFUSED);

        fixture.deleteFlow(ordinary, 0);
        int waitMs = 0;
        while (!fixture.isForwarding(urgent)) {
            checkState(waitMs < 70_000, "the flow has no path after the longest delay");
            fixture.runForMs(100);
            waitMs += 100;
        }

        assertThat(waitMs).isLessThanOrEqualTo(2_000);
    }

    @Test
    void flowsThatPreemptionCannotPlaceTakeOneShortTrialEach() {
        start(false, "0/1000 b", "200 a b e");
        installFlow(createFlow("a", "e", 600, 0));
        IntStream.range(0, 4)
                .forEach(priority ->
                        installFlow(createFlow("a", "e", 100, priority).setPreemptible(true)));
        long roundCount = fixture.getParentMetric("bulkhead_reserve_rounds_total");

        IntStream.range(0, 200).forEach(index -> fixture.putFlow(createFlow("a", "e", 500, URGENT), 0));
        fixture.runForMs(4_000);

        // One round for the refusal, and two for the trial.
        assertThat(fixture.getParentMetric("bulkhead_reserve_rounds_total") - roundCount)
                .isLessThan(4 * 200);
    }

    @Test
    void lowestPriorityYieldsAlthoughItsPathIsLonger() {
        start(false, "200/1000 a b e", "900/1000 a c e");
        FlowSpec higher = installFlow(createFlow("a", "e", 800, 2).setPreemptible(true));
        FlowSpec lowest = installFlow(createFlow("a", "e", 800, 1).setPreemptible(true));

        installFlow(createFlow("a", "e", 800, URGENT));

        assertInstalled(higher);
        assertPreempted(lowest);
        assertThat(fixture.getParentMetric("bulkhead_preemptions_total")).isOne();
    }

    @Test
    void futileTrialDoesNotDelayThePreemptionAfterALaterCut() {
        start(false, "200/1000 a b e", "900/1000 a c e");
        FlowSpec first = installFlow(createFlow("a", "e", 800, 0));
        FlowSpec second = installFlow(createFlow("a", "e", 800, 0));
        installFlow(createFlow("e", "e", 1, 0).setPreemptible(true));
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT), 0);
        for (int count = 0; count < 25; count++) {
            fixture.putFlow(createFlow("e", "e", 20, 0), 1_000);
        }
        fixture.deleteFlow(first, 1_500);
        fixture.deleteFlow(second, 1_500);
        installFlow(createFlow("a", "e", 800, 0).setPreemptible(true));

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(urgent))).isLessThan(2_000);
    }

    /** The refusal names the domain, since the flow might fit there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unavailableDomainOnAnotherDetourPreventsNoPreemption(boolean isQuarantined) {
        start(false, "200/1000 a b e", "900 a c e");
        FlowSpec victim = installFlow(createFlow("a", "e", 800, 0).setPreemptible(true));
        if (isQuarantined) {
            fixture.quarantineDomain("c");
        } else {
            fixture.cluster.getGroup("c").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        }
        fixture.runForMs(10_000);

        installFlow(createFlow("a", "e", 800, URGENT));

        assertThat(fixture.isForwarding(victim)).isFalse();
    }

    @Test
    void refusedFlowPreemptsSoonAfterAPreemptibleFlowLowersItsPriority() {
        start(false, "0/1000 b", "200 a b e");
        FlowSpec victim = installFlow(createFlow("a", "e", 800, URGENT).setPreemptible(true));
        FlowSpec urgent = putFlowWithLongDelay(800);

        fixture.putFlow(victim.toBuilder().setPriority(0), 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(urgent))).isLessThan(3_000);
    }

    @ParameterizedTest
    @CsvSource({"0/1000 b, 200 a b e", "200/1000 a b, 200 b e"})
    void refusedFlowCountsOnAPreemptibleFlowThatFollowedItsTrial(String fullLink, String otherLinks) {
        start(false, fullLink, otherLinks);
        FlowSpec ordinary = installFlow(createFlow("a", "e", 500, 0));
        FlowSpec urgent = putFlowWithLongDelay(800);
        installFlow(createFlow("a", "e", 500, 0).setPreemptible(true));

        fixture.deleteFlow(ordinary, 0);

        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(urgent))).isLessThan(3_000);
    }

    @Test
    void refusedFlowPreemptsSoonAfterALinkIsRepaired() {
        start(false, "200/1000 a b e", "900/1000 a c", "900 c e", "900/10 a d e");
        fixture.cutLink("c-e");
        installFlow(createFlow("a", "e", 800, 0));
        installFlow(createFlow("a", "c", 800, 0).setPreemptible(true));
        FlowSpec urgent = putFlowWithLongDelay(800);

        fixture.repairLink("c-e");

        // A repaired link is used only after its hold-down.
        FlowSpec narrow = fixture.putFlow(createFlow("a", "e", 100, 0).addExcludeDomains("b"), 0);
        fixture.measureMsUntil(() -> fixture.isForwarding(narrow));
        assertThat(fixture.measureMsUntil(() -> fixture.isForwarding(urgent))).isLessThan(3_000);
    }

    /** The disconnected flow fits in b, but never in c. The withdrawal of the victim, which ends in c, wakes its trial. */
    @Test
    void futileTrialOfADisconnectedFlowDoesNotEndAMoreUrgentOne() {
        start(false, "0/1000 b", "0/100 c", "200 a b e", "200 s b c t", "100 s t", "200 u b v");
        FlowSpec victim = installFlow(createFlow("a", "c", 900, 0)
                .setDestination(getEndpointId("c", 0))
                .setPreemptible(true));
        FlowSpec ordinary = installFlow(createFlow("c", "c", 100, 0));
        FlowSpec disconnected = installFlow(createFlow("s", "t", 100, 1));
        FlowSpec competitor = fixture.putFlow(createFlow("u", "v", 900, 0), 0);
        fixture.cutLink("s-t");
        fixture.runForMs(10_000);
        checkState(!fixture.isForwarding(disconnected)
                && !fixture.isForwarding(competitor)
                && fixture.isForwarding(victim));
        fixture.cluster.getGroup("a").setMessageDelay(30 * MS);

        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 1_000, URGENT), 3_000);

        assertInstalled(urgent);
        assertInstalled(ordinary);
    }

    @Test
    void victimOfAnEndedTrialIsNotInstalledWhileItsWithdrawalIsUnderWay() {
        start(false, "0/1000 b", "200 a b e", "200 s b t");
        FlowSpec victim = installFlow(createFlow("s", "t", 1_000, 0).setPreemptible(true));
        fixture.cluster.getGroup("s").setMessageDelay(200 * MS);
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 1_000, URGENT), 0);
        fixture.measureMsUntil(() -> fixture.getRecord(victim).getState() == FlowState.REFUSED);
        fixture.deleteFlow(urgent, 0);

        fixture.measureMsUntil(() -> !fixture.isForwarding(victim));

        assertThat(fixture.getRecord(victim).getState()).isNotEqualTo(FlowState.INSTALLED);
        fixture.runForMs(5_000);
        assertInstalled(victim);
    }

    /** Returns a refused flow whose futile trials, which unrelated requests have caused, have reached the longest delay. */
    private FlowSpec putFlowWithLongDelay(int bandwidthKbps) {
        installFlow(createFlow("e", "e", 1, 0).setPreemptible(true));
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", bandwidthKbps, URGENT), 0);
        for (int count = 0; count < 25; count++) {
            fixture.putFlow(createFlow("e", "e", 20, 0), 1_000);
        }
        checkState(fixture.getRecord(urgent).getState() == FlowState.REFUSED);
        return urgent;
    }

    @ParameterizedTest
    @CsvSource({"0, 6", "600, 0"})
    void oneTrialFreesALinkAboveItsReservableRateOrDisplacesNothing(int ordinaryKbps, int expectedVictimCount) {
        start(false, "200/1000 a b", "200 b e");
        if (ordinaryKbps > 0) {
            installFlow(createFlow("a", "e", ordinaryKbps, 0));
        }
        for (int count = 0; count < (1_000 - ordinaryKbps) / 100; count++) {
            installFlow(createFlow("a", "e", 100, 0).setPreemptible(true));
        }
        fixture.cluster.changeParentInventory(
                Network.PARENT_GROUP,
                inventory -> inventory
                        .getBoundaryLinksBuilder(0)
                        .setReservableKbps(500)
                        .setFormerReservableKbps(1_000));
        fixture.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 1_000 * MS, true);
        fixture.runForMs(15_000);

        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 100, URGENT), 1_500);

        assertThat(fixture.isForwarding(urgent)).isEqualTo(expectedVictimCount > 0);
        assertThat(fixture.getParentMetric("bulkhead_preemptions_total")).isEqualTo(expectedVictimCount);
    }

    @Test
    void flowsFromARegionsCrashedDomainDelayNoPreemption() {
        fixture = new ChainFixture(
                Conditions.FAST,
                Map.of("a", "west", "b", "west", "c", "west", "e", "east"),
                "200 a b",
                "200 c b",
                "200/1000 b e");
        IntStream.range(0, 4)
                .forEach(index -> installFlow(createFlow("c", "e", 100, 0).setPreemptible(true)));
        FlowSpec victim = installFlow(createFlow("a", "e", 600, 1).setPreemptible(true));
        fixture.cluster.getGroup("c").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        fixture.runForMs(10_000);

        installFlow(createFlow("a", "e", 100, URGENT));

        assertPreempted(victim);
    }

    @Test
    void flowToACrashedDomainYields() {
        start(false, "200/1000 a e", "200 e d");
        FlowSpec victim = installFlow(createFlow("a", "d", 800, 0).setPreemptible(true));
        fixture.cluster.getGroup("d").injectFault(Group.Fault.KILL, 60_000 * MS, true);
        fixture.runForMs(10_000);

        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT), 3_000);

        assertInstalled(urgent);
        assertThat(fixture.isForwarding(victim)).isFalse();
    }

    @Test
    void oneTrialFreesTwentyLinksOfOneLeg() {
        List<String> ids =
                IntStream.rangeClosed(0, 20).mapToObj(index -> "d" + index).toList();
        Map<String, String> regionIds = new TreeMap<>(Map.of("e", "east"));
        ids.forEach(id -> regionIds.put(id, "west"));
        fixture = new ChainFixture(Conditions.FAST, regionIds, "200/1000 " + String.join(" ", ids), "200 d20 e");
        for (int index = 0; index < 20; index++) {
            installFlow(createFlow(ids.get(index), ids.get(index + 1), 800, 0).setPreemptible(true));
        }

        installFlow(createFlow("d0", "e", 800, URGENT));

        assertThat(fixture.getParentMetric("bulkhead_preemptions_total")).isEqualTo(20);
    }

    @Test
    void flowWithADetourDisplacesNothing() {
        start(false, "200/1000 a b e", "900 a c e");
        FlowSpec preemptible = installFlow(createFlow("a", "e", 1_000, 0).setPreemptible(true));
        List<PathRecord> paths = listPaths(preemptible);

        FlowSpec urgent = installFlow(createFlow("a", "e", 500, URGENT));

        assertThat(fixture.isRoutedThrough(urgent, "c")).isTrue();
        assertThat(listPaths(preemptible)).isEqualTo(paths);
    }

    /** Either flow may be inside the domain that has the full link. */
    @ParameterizedTest
    @CsvSource({
        "b, b, a, e, false",
        "a, e, b, b, false",
        "b, b, b, b, false",
        "b, b, a, e, true",
        "a, e, b, b, true",
        "b, e, a, b, true",
        "a, b, b, e, true"
    })
    void localFlowsYieldAndPreempt(
            String source, String destination, String urgentSource, String urgentDestination, boolean hasRegions) {
        start(hasRegions, "0/1000 b", "200 a b e");
        FlowSpec victim = installFlow(createFlow(source, destination, 800, 0));
        FlowSpec urgent = fixture.putFlow(createFlow(urgentSource, urgentDestination, 800, URGENT), 5_000);
        assertThat(fixture.getRecord(urgent).getState()).isEqualTo(FlowState.REFUSED);

        fixture.putFlow(victim.toBuilder().setPreemptible(true), 4_000);

        assertInstalled(urgent);
        assertPreempted(victim);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void cutFlowsTakeThePreemptibleCapacityWithinTwoSeconds(boolean hasRegions, boolean isBidirectional) {
        start(hasRegions, "200/1000 a b e", "900/1000 a c e");
        List<FlowSpec> urgentFlows = IntStream.range(0, 10)
                .mapToObj(index -> installFlow(createFlow("a", "e", 100, URGENT).setBidirectional(isBidirectional)))
                .toList();
        List<FlowSpec> victims = IntStream.range(0, 4)
                .mapToObj(index -> installFlow(
                        createFlow("a", "e", 250, 0).setPreemptible(true).setBidirectional(isBidirectional)))
                .toList();
        urgentFlows.subList(7, 10).forEach(flow -> fixture.deleteFlow(flow, 0));
        fixture.runForMs(1_000);

        fixture.cutLink("b");

        assertThat(fixture.measureMsUntil(
                        () -> urgentFlows.subList(0, 7).stream().allMatch(fixture::isForwarding)))
                .isLessThan(2_000);
        fixture.runForMs(3_000);
        assertThat(victims).filteredOn(fixture::isForwarding).hasSize(1);
        assertThat(fixture.getParentMetric("bulkhead_preemptions_total")).isEqualTo(3);
    }

    @Test
    void diverseFlowLosesOnlyThePathThatIsNeeded() {
        start(false, "200/1000 a b e", "900/1000 a c e", "100 a a", "100 e e");
        FlowSpec victim =
                installFlow(createFlow("a", "e", 800, 0).setPreemptible(true).addDiversity(Diversity.LINK));

        FlowSpec urgent = installFlow(createFlow("a", "e", 800, URGENT).addExcludeDomains("c"));

        assertThat(fixture.isRoutedThrough(urgent, "b")).isTrue();
        assertThat(fixture.getRecord(victim).getRefusal().getReason()).isEqualTo(RefusalReason.PREEMPTED);
        assertThat(fixture.isForwarding(victim)).isTrue();
        assertThat(fixture.isRoutedThrough(victim, "c")).isTrue();
    }

    /** It forwards nothing until it has both paths. */
    @Test
    void newDiverseFlowPreemptsForItsPair() {
        start(false, "200 a b e", "900/1000 a c e", "100 a a", "100 e e");
        FlowSpec victim =
                installFlow(createFlow("a", "e", 800, 0).setPreemptible(true).addExcludeDomains("b"));

        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT).addDiversity(Diversity.LINK), 3_000);

        assertInstalled(urgent);
        assertThat(fixture.getRecord(urgent).getPathsList()).hasSize(2);
        assertPreempted(victim);
    }

    /** The urgent flow asks for diversity later, or has lost its standby. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyOfAFlowThatForwardsDisplacesNothing(boolean losesStandby) {
        start(false, "200 a b e", "900/1000 a c e", "400 a d e", "100 a a", "100 e e");
        FlowSpec preemptible =
                installFlow(createFlow("a", "e", 800, 0).setPreemptible(true).addAllExcludeDomains(List.of("b", "d")));
        FlowSpec.Builder request = createFlow("a", "e", 800, URGENT);
        FlowSpec urgent = installFlow(losesStandby ? request.addDiversity(Diversity.LINK) : request);
        fixture.repeatTask(5, () -> assertInstalled(preemptible));

        fixture.cutLink("a-d");
        if (!losesStandby) {
            fixture.putFlow(urgent.toBuilder().addDiversity(Diversity.LINK), 0);
        }
        fixture.runForMs(10_000);

        assertThat(fixture.getRecord(urgent).getState()).isEqualTo(FlowState.REFUSED);
        assertThat(fixture.isForwarding(urgent)).isTrue();
    }

    @Test
    void victimTakesAnotherPath() {
        start(false, "200/1000 a b e", "900 a c e");
        FlowSpec victim = installFlow(createFlow("a", "e", 800, 0).setPreemptible(true));

        installFlow(createFlow("a", "e", 800, URGENT).addExcludeDomains("c"));

        assertInstalled(victim);
        assertThat(fixture.isRoutedThrough(victim, "c")).isTrue();
        assertThat(fixture.getRecord(victim).getCause()).isEqualTo(ChangeCause.PREEMPTION);
    }

    /** Only the receiver in e is behind the full link. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void eachReceiverYieldsAndPreemptsOnItsOwn(boolean hasRegions, boolean isStreamUrgent) {
        start(hasRegions, "200/1000 b e", "200 a b");
        FlowSpec.Builder stream = createFlow("a", "e", 800, isStreamUrgent ? URGENT : 0)
                .clearDestination()
                .addAllDestinations(List.of(getEndpointId("b", 1), getEndpointId("e", 1)))
                .setProtocol(IpProtocol.UDP)
                .setGroupIp(239 << 24 | 1)
                .setPreemptible(!isStreamUrgent);
        FlowSpec.Builder other =
                createFlow("a", "e", 800, isStreamUrgent ? 0 : URGENT).setPreemptible(isStreamUrgent);
        List<FlowSpec> receivers = Receivers.listFlows(stream.build());

        fixture.putFlow(isStreamUrgent ? other : stream, 1_500);
        fixture.putFlow(isStreamUrgent ? stream : other, 1_500);

        assertInstalled(receivers.get(0));
        assertInstalled(isStreamUrgent ? receivers.get(1) : other.build());
        assertPreempted(isStreamUrgent ? other.build() : receivers.get(1));
    }

    @ParameterizedTest
    @CsvSource({"a, false", "b, false", "e, false", "a, true", "west, true", "east, true"})
    void flowYieldsAfterItsPathWasAdoptedFromTheSwitches(String groupId, boolean hasRegions) {
        start(hasRegions, "0/1000 b", "200 a b e");
        FlowSpec ordinary = installFlow(createFlow("a", "e", 200, 0));
        FlowSpec victim = installFlow(createFlow("a", "e", 800, 0).setPreemptible(true));
        fixture.cluster.getGroup(groupId).loseDisks(false, 500 * MS);
        fixture.runForMs(15_000);

        installFlow(createFlow("a", "e", 800, URGENT));

        assertInstalled(ordinary);
        assertPreempted(victim);
    }

    /** The fault comes at each stage of the preemption, and after it. */
    @ParameterizedTest
    @CsvSource({
        "parent, false",
        "a, false",
        "b, false",
        "west, false",
        "parent, true",
        "a, true",
        "b, true",
        "west, true"
    })
    void preemptionOutlastsAFailoverOrARestore(String groupId, boolean restoresBackup) {
        for (int delayMs : List.of(20, 60, 120, 200, 300, 2_000)) {
            start(groupId.equals("west"), "0/1000 b", "200 a b e");
            FlowSpec ordinary = installFlow(createFlow("a", "e", 200, 0));
            FlowSpec victim = installFlow(createFlow("a", "e", 800, 0).setPreemptible(true));
            FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT), 19);
            Group group = fixture.cluster.getGroup(groupId.equals("parent") ? Network.PARENT_GROUP : groupId);
            group.saveBackup();
            fixture.runForMs(delayMs);

            if (restoresBackup) {
                group.restoreBackup(300 * MS);
            } else {
                group.injectFault(Group.Fault.KILL, 300 * MS, false);
            }
            fixture.runForMs(15_000);

            assertInstalled(urgent);
            assertInstalled(ordinary);
            assertThat(fixture.isForwarding(victim)).isFalse();
            assertThat(fixture.getRecord(victim).getState()).isEqualTo(FlowState.REFUSED);
        }
    }

    /** The liar is the urgent flow's source, and claims that each leg that it is asked about overbooks any link without limit. */
    @Test
    void liarTakesNoMoreThanItsFlowReserves() {
        start(false, "200 c b", "200 a b", "200/1000 b e");
        List<FlowSpec> bystanders = IntStream.range(0, 10)
                .mapToObj(index -> installFlow(createFlow("a", "e", 100, 0).setPreemptible(true)))
                .toList();
        fixture.liar.getScript("c").reportFilter = PreemptionTest::inventOverbookings;
        FlowSpec own = installFlow(createFlow("c", "b", 200, 0).setPreemptible(true));

        fixture.putFlow(createFlow("c", "e", 200, URGENT), 0);

        for (int count = 0; count < 3_000; count++) {
            fixture.runForMs(20);
            assertThat(bystanders).filteredOn(fixture::isForwarding).hasSizeGreaterThanOrEqualTo(8);
        }
        assertThat(fixture.getRecord(own).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void liarThatKeepsFailingItsFlowDisplacesEverMoreRarely() {
        start(false, "200 c b", "200 a b", "200/1000 b e");
        installFlow(createFlow("a", "e", 1_000, 0).setPreemptible(true));
        fixture.putFlow(createFlow("c", "e", 200, URGENT), 0);

        for (int count = 0; count < 20; count++) {
            fixture.runForMs(2_000);
            fixture.cutLink("c");
            fixture.runForMs(1_000);
            fixture.repairLink("c");
        }

        assertThat(fixture.getParentMetric("bulkhead_preemptions_total")).isBetween(2L, 7L);
    }

    @ParameterizedTest
    @CsvSource({"0/1000 b, 200 a b e", "200/1000 a b, 200 b e"})
    void flowsThatPreemptionCannotPlaceCauseLittleWorkWhileOthersChange(String fullLink, String otherLinks) {
        start(false, fullLink, otherLinks);
        installFlow(createFlow("a", "e", 900, 0));
        installFlow(createFlow("a", "e", 100, 0).setPreemptible(true));
        IntStream.range(0, 200).forEach(index -> fixture.putFlow(createFlow("a", "e", 500, URGENT), 0));
        fixture.runForMs(30_000);
        long roundCount = fixture.getParentMetric("bulkhead_reserve_rounds_total");

        for (int count = 0; count < 10; count++) {
            fixture.putFlow(createFlow("e", "e", 1, 0).setPreemptible(true), 1_000);
        }

        assertThat(fixture.getParentMetric("bulkhead_reserve_rounds_total") - roundCount)
                .isLessThan(500);
    }

    @Test
    void domainThatFailsItsOwnFlowsDelaysAnotherFlowsPreemptionByOneDeadline() {
        long controlMs = measurePreemptingRerouteMs(0);
        checkState(controlMs < 2_000, "the control took %s ms", controlMs);
        assertThat(measurePreemptingRerouteMs(1_500)).isLessThanOrEqualTo(controlMs + 1_000);
    }

    /** The flows from c lose their path with the urgent one, and their detour has no room. They share no domain with it. */
    private long measurePreemptingRerouteMs(int otherFlowCount) {
        start(false, "100 a d e", "200/1000 a b e", "200 c f", "300/10 c g f", "900 f e");
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT), 1_500);
        fixture.putFlow(createFlow("a", "e", 800, 0).setPreemptible(true).addExcludeDomains("d"), 1_500);
        for (int count = 0; count < otherFlowCount; count++) {
            fixture.putFlow(createFlow("c", "f", 20, URGENT), 0);
        }
        fixture.runForMs(5_000);
        checkState(fixture.isRoutedThrough(urgent, "d"));

        fixture.cutLink("c-f");
        fixture.runForMs(200);
        fixture.cutLink("a-d");
        return fixture.measureMsUntil(() -> fixture.isForwarding(urgent));
    }

    @Test
    void transitDomainThatFailsItsFlowsDelaysAPreemptionBetweenTheSameDomainsByOneDeadline() {
        long controlMs = measureRerouteBesideFailedTransitMs(0);
        checkState(controlMs < 2_000, "the control took %s ms", controlMs);

        assertThat(measureRerouteBesideFailedTransitMs(1_500)).isLessThanOrEqualTo(controlMs + 1_000);
    }

    /** The other flows lose their path through c, and their detour through g has no room. */
    private long measureRerouteBesideFailedTransitMs(int otherFlowCount) {
        start(false, "100 a d e", "200/1000 a b e", "200 a c e", "300/10 a g e");
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT).addExcludeDomains("c"), 1_500);
        fixture.putFlow(
                createFlow("a", "e", 800, 0).setPreemptible(true).addAllExcludeDomains(List.of("c", "d")), 1_500);
        for (int count = 0; count < otherFlowCount; count++) {
            fixture.putFlow(createFlow("a", "e", 20, URGENT).addAllExcludeDomains(List.of("b", "d")), 0);
        }
        fixture.runForMs(5_000);
        checkState(fixture.isRoutedThrough(urgent, "d"));

        fixture.cutLink("c");
        fixture.runForMs(200);
        fixture.cutLink("d");
        return fixture.measureMsUntil(() -> fixture.isForwarding(urgent));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void twoDomainsThatFailTheirOwnFlowsDelayAnotherFlowsPreemptionByOneDeadlineEach() {
        long controlMs = measureRerouteBesideFailedSourcesMs(List.of("c"));
        checkState(controlMs < 2_000, "the control took %s ms", controlMs);

        assertThat(measureRerouteBesideFailedSourcesMs(List.of("c", "k"))).isLessThanOrEqualTo(controlMs + 1_000);
    }

    /** The flows of each failed source lose their path, and their detour has no capacity. No two sources share a domain. */
    private long measureRerouteBesideFailedSourcesMs(List<String> failedSources) {
        start(false, "100 a d e", "200/1000 a b e", "200 c f", "300/10 c g f", "200 k m", "300/10 k n m");
        Map<String, String> destinations = Map.of("c", "f", "k", "m");
        FlowSpec urgent = fixture.putFlow(createFlow("a", "e", 800, URGENT), 1_500);
        fixture.putFlow(createFlow("a", "e", 800, 0).setPreemptible(true).addExcludeDomains("d"), 1_500);
        for (String source : failedSources) {
            for (int count = 0; count < 1_500; count++) {
                fixture.putFlow(createFlow(source, destinations.get(source), 20, URGENT), 0);
            }
        }
        fixture.runForMs(5_000);
        checkState(fixture.isRoutedThrough(urgent, "d"));

        failedSources.forEach(source -> fixture.cutLink(source + "-" + destinations.get(source)));
        fixture.runForMs(200);
        fixture.cutLink("a-d");
        return fixture.measureMsUntil(() -> fixture.isForwarding(urgent));
    }

    private static Report inventOverbookings(Report report) {
        Report.Builder lie = report.toBuilder();
        for (InspectionReply.Builder reply : lie.getInspectionRepliesBuilderList()) {
            for (LegProperties.Builder leg : reply.getLegsBuilderList()) {
                IntStream.range(0, 8)
                        .forEach(id -> leg.addOverbookingsBuilder().setId(id).setExcessKbps(Long.MAX_VALUE));
            }
        }
        return lie.build();
    }

    private void start(boolean hasRegions, String... chains) {
        fixture = new ChainFixture(
                Conditions.FAST, hasRegions ? Map.of("a", "west", "b", "west", "e", "east") : Map.of(), chains);
    }

    private FlowSpec.Builder createFlow(String source, String destination, int bandwidthKbps, int priority) {
        return fixture.createFlow(source, destination)
                .setBandwidthKbps(bandwidthKbps)
                .setPriority(priority);
    }

    private FlowSpec installFlow(FlowSpec.Builder request) {
        FlowSpec flow = fixture.putFlow(request, 1_500);
        assertInstalled(flow);
        return flow;
    }

    private List<PathRecord> listPaths(FlowSpec... flows) {
        return List.of(flows).stream()
                .flatMap(flow -> fixture.getRecord(flow).getPathsList().stream())
                .toList();
    }

    private void assertInstalled(FlowSpec flow) {
        assertThat(fixture.getRecord(flow).getState()).as(flow.getId()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.isForwarding(flow)).as(flow.getId()).isTrue();
    }

    private void assertPreempted(FlowSpec flow) {
        FlowRecord record = fixture.getRecord(flow);
        assertThat(record.getState()).isEqualTo(FlowState.REFUSED);
        assertThat(record.getRefusal().getReason()).isEqualTo(RefusalReason.PREEMPTED);
        assertThat(fixture.isForwarding(flow)).isFalse();
    }
}
