package io.bulkhead.simulator;

import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Hop;
import io.bulkhead.protocol.Orphan;
import io.bulkhead.protocol.OrphanPage;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the switches have and the top group's log lacks stays until a command names it. */
class OrphanTest {
    private static final Map<String, String> REGIONS = Map.of("a", "west", "b", "west", "c", "east", "d", "east");

    /** The groups that return to the backup. The top group is always restored, unless all have old disks. */
    private enum Loss {
        TOP_GROUP,
        TOP_GROUP_AND_REGIONS,
        /** The regions' backups have the later flows. */
        TOP_GROUP_AND_LATER_REGIONS,
        ALL_GROUPS,
        OLD_DISKS
    }

    private ChainFixture chain = createChain(false, "200 a b c d");

    /** The flows that must forward at every instant. */
    private final List<FlowSpec> watchedFlows = new ArrayList<>();

    static Stream<Arguments> streamLosses() {
        return Lists.<Object>cartesianProduct(List.of(false, true), List.of(Loss.values())).stream()
                .filter(values ->
                        values.get(0).equals(true) || !values.get(1).toString().endsWith("REGIONS"))
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest
    @MethodSource("streamLosses")
    void putTakesOverLaterFlowsWithoutAnInterruption(boolean hasRegions, Loss loss) {
        start(hasRegions, "200 a b c d");
        saveBackups();
        List<FlowSpec> flows = putLaterFlows();
        loseState(loss);
        assertThat(listOrphans()).hasSize(flows.size() + 1);
        assertThat(listAlarmKinds()).contains("unknown_flows", "state_recovery");

        flows.forEach(flow -> chain.putFlow(flow.toBuilder(), 0));
        chain.runForMs(8_000);

        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.INSTALLED);
        assertRecovered();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void regionWithAnOrphanBetweenItsDomainsIsRead(boolean hasOldDisks) {
        start(true, "200 a b c d");
        watchedFlows.add(chain.putFlow(chain.createFlow("a", "b"), 500));
        watchedFlows.add(chain.putFlow(chain.createFlow("a", "d"), 500));
        saveBackups();
        FlowSpec later = chain.putFlow(chain.createFlow("a", "b"), 500);
        watchedFlows.add(later);
        chain.cluster.getGroup("west").loseDisks(hasOldDisks, 1_000 * ChainFixture.MS);
        loseState(Loss.TOP_GROUP);

        assertThat(listOrphans()).hasSize(1);
        assertThat(new OrphanClient(chain).getPage("", 1).getUnreadDomainsList())
                .isEmpty();
        chain.putFlow(later.toBuilder(), 8_000);
        assertThat(chain.getRecord(later).getState()).isEqualTo(FlowState.INSTALLED);
        assertRecovered();
    }

    /** The takeover restarts the sessions of a region, and then of its domain, which takes over a deadline on a slow machine. */
    @ParameterizedTest
    @ValueSource(ints = {200, 250})
    void slowTakeoverRefusesNoFlow(int messageDelayMs) {
        start(true, "200 a b c d");
        saveBackups();
        List<FlowSpec> flows = putLaterFlows();
        loseState(Loss.TOP_GROUP);
        chain.cluster.getGroups().forEach(group -> group.setMessageDelay(messageDelayMs * ChainFixture.MS / 2));

        flows.forEach(flow -> chain.putFlow(flow.toBuilder(), 0));
        List<String> refusals = new ArrayList<>();
        chain.repeatTask(
                10,
                () -> flows.stream()
                        .map(chain::getRecord)
                        .filter(record -> record != null && record.hasRefusal())
                        .forEach(record -> refusals.add(record.getRefusal().getDetail())));
        chain.runForMs(16_000);

        assertThat(refusals.stream().distinct()).isEmpty();
        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @MethodSource("streamLosses")
    void discardRemovesOnlyTheNamedOrphan(boolean hasRegions, Loss loss) {
        start(hasRegions, "200 a b c d");
        saveBackups();
        List<FlowSpec> flows = putLaterFlows();
        loseState(loss);

        for (FlowSpec flow : flows) {
            watchedFlows.remove(flow);
            new OrphanClient(chain)
                    .discardOrphans(listOrphans().stream()
                            .filter(orphan -> orphan.getPort() == flow.getPort())
                            .map(Orphan::getId)
                            .toList());
            chain.runForMs(6_000);

            assertThat(FlowKey.listKeys(flow)).allMatch(key -> chain.fabric.walkTables(key, false) == null);
            assertThat(listOrphans()).map(Orphan::getPort).doesNotContain(flow.getPort());
        }
        assertRecovered();
        assertThat(chain.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
    }

    /** The first two share a route. */
    private List<FlowSpec> putLaterFlows() {
        List<FlowSpec> flows = Stream.of(
                        chain.createFlow("a", "d"),
                        chain.createFlow("a", "d"),
                        chain.createFlow("a", "b"),
                        chain.createFlow("a", "a"),
                        chain.createFlow("b", "c").setBidirectional(true))
                .map(flow -> chain.putFlow(flow, 1_000))
                .toList();
        watchedFlows.addAll(flows);
        return flows;
    }

    @ParameterizedTest
    @MethodSource("streamLosses")
    void lostModificationStaysUntilAnOperatorDecides(boolean hasRegions, Loss loss) {
        start(hasRegions, "200 a b c d");
        List<FlowSpec> flows = Stream.of("d", "b", "a", "d", "b", "a", "d", "b", "a")
                .map(destination -> chain.putFlow(chain.createFlow("a", destination), 500))
                .toList();
        watchedFlows.addAll(flows);
        saveBackups();
        flows.forEach(flow -> chain.putFlow(flow.toBuilder().setBandwidthKbps(900), 500));
        loseState(loss);
        restartParent();

        assertThat(listOrphans())
                .map(Orphan::getStoredFlowId)
                .hasSameElementsAs(Lists.transform(flows, FlowSpec::getId));
        assertThat(listOrphans()).allMatch(orphan -> orphan.getBandwidthKbps() > 850);
        assertThat(flows)
                .map(flow -> chain.getRecord(flow).getRefusal().getReason())
                .containsOnly(RefusalReason.ORPHAN);
        assertThat(flows)
                .map(flow -> chain.getRecord(flow).getHealth().getCause())
                .containsOnly(FlowHealth.Cause.PATH_UNVERIFIED);

        flows.subList(0, 3).forEach(flow -> chain.putFlow(flow.toBuilder(), 0));
        flows.subList(3, 6).forEach(flow -> chain.putFlow(flow.toBuilder().setBandwidthKbps(900), 0));
        chain.runForMs(4_000);
        assertThat(listOrphans()).hasSize(3);
        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(8_000);

        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.INSTALLED);
        assertThat(flows)
                .map(flow -> chain.getRecord(flow).getPaths(0).getBandwidthKbps())
                .containsExactly(100, 100, 100, 900, 900, 900, 100, 100, 100);
        assertRecovered();
    }

    /** The region lists the flows of its old log before it can see their entries. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostModificationAtALateSwitchOutlastsAFailover(boolean hasRegions) {
        start(hasRegions, "200 a b c d");
        List<FlowSpec> flows = Stream.of("d", "b", "a")
                .map(destination -> chain.putFlow(chain.createFlow("a", destination), 500))
                .toList();
        watchedFlows.addAll(flows);
        saveBackups();
        flows.forEach(flow -> chain.putFlow(flow.toBuilder().setBandwidthKbps(900), 500));
        Host ingress = chain.fabric.getDomainSwitches("a").get(0).getHost();
        ingress.setIsolated(true);
        loseState(Loss.OLD_DISKS);

        for (int count = 0; count < 2; count++) {
            ingress.setIsolated(true);
            restartParent();
            ingress.setIsolated(false);
            chain.runForMs(8_000);

            assertThat(listOrphans()).map(Orphan::getBandwidthKbps).containsExactly(900, 900, 900);
        }
        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(8_000);

        assertThat(flows)
                .map(flow -> chain.getRecord(flow).getPaths(0).getBandwidthKbps())
                .containsOnly(100);
        assertRecovered();
    }

    /** Each tier has another revision: none, the first, and the second. */
    @Test
    void putTakesOverAFlowThatItsRegionKnowsFromAnEarlierRevision() {
        start(true, "200 a b c d");
        saveBackups();
        List<FlowSpec> flows = putLaterFlows();
        chain.cluster.getGroup("west").saveBackup();
        flows.forEach(flow -> chain.putFlow(flow.toBuilder().setBandwidthKbps(900), 500));
        loseState(Loss.TOP_GROUP_AND_REGIONS);

        flows.forEach(flow -> chain.putFlow(flow.toBuilder().setBandwidthKbps(900), 0));
        chain.runForMs(8_000);

        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.INSTALLED);
        assertRecovered();
    }

    @ParameterizedTest
    @MethodSource("streamLosses")
    void orphanKeepsItsCapacityAndItsMeters(boolean hasRegions, Loss loss) {
        start(hasRegions, "200 a b", "200/1000 b c", "200 c d");
        FlowSpec logged = chain.putFlow(chain.createFlow("a", "d").setBandwidthKbps(400), 1_000);
        saveBackups();
        watchedFlows.add(chain.putFlow(chain.createFlow("a", "d").setBandwidthKbps(500), 1_000));
        List<Hop> hops = recordHops("c");
        loseState(loss);
        chain.deleteFlow(logged, 6_000);

        FlowSpec blocked = chain.putFlow(chain.createFlow("b", "c").setBandwidthKbps(600), 4_000);
        assertThat(chain.getRecord(blocked).getRefusal().getReason()).isEqualTo(RefusalReason.NO_CAPACITY);
        assertThat(hops).allMatch(hop -> hop.getRateKbps() >= 500);

        watchedFlows.clear();
        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(6_000);
        assertThat(chain.isForwarding(blocked)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("streamLosses")
    void orphanTakesItsStandbyAndOutlastsItsPathsOnlyWithARequest(boolean hasRegions, Loss loss) {
        start(hasRegions, "200 a b c", "900 a d", "900 d c");
        saveBackups();
        FlowSpec flow = chain.putFlow(
                chain.createFlow("a", "c")
                        .setSource(NetworkBuilder.getEndpointId("a", 1))
                        .setDestination(NetworkBuilder.getEndpointId("c", 0))
                        .addDiversity(Diversity.LINK),
                2_000);
        loseState(loss);

        chain.cutLink("b-c");
        chain.runForMs(3_000);
        assertThat(chain.isForwarding(flow)).isTrue();
        assertThat(listOrphans()).singleElement().matches(orphan -> orphan.getVersionsCount() == 1);

        chain.cutLink("d-c");
        chain.runForMs(8_000);
        // An intact child still has the request, which the export must not lose.
        if (loss == Loss.TOP_GROUP || loss == Loss.TOP_GROUP_AND_LATER_REGIONS) {
            assertThat(listOrphans())
                    .singleElement()
                    .matches(orphan -> orphan.getVersionsCount() == 0 && orphan.hasSpec());
            new OrphanClient(chain).discardAllOrphans();
            chain.runForMs(8_000);
        }
        assertRecovered();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardOutlastsAFailoverAndStaysListedUntilItsSwitchConfirms(boolean hasRegions) {
        start(hasRegions, "200 a b c d");
        saveBackups();
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 1_000);
        loseState(Loss.TOP_GROUP);
        Host ingress = chain.fabric.getDomainSwitches("a").get(0).getHost();
        ingress.setIsolated(true);
        chain.runForMs(3_000);

        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(3_000);
        restartParent();
        assertThat(listOrphans()).singleElement().matches(Orphan::getIsDiscarded);

        ingress.setIsolated(false);
        chain.runForMs(10_000);
        assertThat(chain.isForwarding(flow)).isFalse();
        assertRecovered();
    }

    @Test
    void discardNamesAVersion() {
        saveBackups();
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 1_000);
        loseState(Loss.TOP_GROUP);
        String id = listOrphans().get(0).getId();

        assertThat(new OrphanClient(chain)
                        .discardOrphans(List.of(id + "0", "", ":", id.substring(0, id.lastIndexOf(':')))))
                .containsOnly(Outcome.Code.NOT_FOUND);
        chain.runForMs(3_000);

        assertThat(chain.isForwarding(flow)).isTrue();
        assertThat(listOrphans().get(0).getSpec()).isEqualTo(flow);
    }

    @Test
    void listHasPagesAndNamesTheUnreadDomains() {
        saveBackups();
        putLaterFlows();
        chain.cluster.getGroup("d").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        loseState(Loss.TOP_GROUP);

        OrphanPage first = new OrphanClient(chain).getPage("", 3);
        OrphanPage second = new OrphanClient(chain).getPage(first.getNextCursor(), 3);

        assertThat(Stream.concat(first.getOrphansList().stream(), second.getOrphansList().stream()))
                .hasSize(6)
                .isEqualTo(listOrphans());
        assertThat(second.getNextCursor()).isEmpty();
        assertThat(second.getUnreadDomainsList()).containsExactly("d");
    }

    /** The logged flow has the orphan's key in the same domain, and its commands would change the orphan. */
    @Test
    void flowThatTookTheKeyOfAnOrphanWaitsForIt() {
        FlowSpec lost = chain.putFlow(chain.createFlow("a", "d"), 1_000);
        watchedFlows.add(lost);
        watchFlows();
        long key = chain.getRecord(lost).getKey();
        chain.cluster.getGroups().stream()
                .filter(group -> group != getParent())
                .forEach(group -> group.injectFault(Group.Fault.KILL, 10 * SECOND_NS, true));
        getParent().loseDisks(false, SECOND_NS);
        chain.runForMs(5_000);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "c"), 10_000);
        assertThat(chain.getRecord(flow).getKey()).isEqualTo(key);
        saveBackups();
        loseState(Loss.TOP_GROUP);

        chain.putFlow(lost.toBuilder(), 8_000);

        assertThat(List.of(lost, flow))
                .map(each -> chain.getRecord(each).getState())
                .containsOnly(FlowState.INSTALLED);
        assertThat(chain.isForwarding(flow)).isTrue();
        assertRecovered();
    }

    /** Random labels make this too rare to wait for, so domain a lists its orphan under the label of the logged route. */
    @Test
    void loggedRouteLeavesTheLabelOfAnOrphan() {
        start(false, "200 a b", "200 a c");
        FlowSpec logged = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        int label = chain.getRouteLabel(logged);
        saveBackups();
        int orphanLabel = chain.getRouteLabel(chain.putFlow(chain.createFlow("a", "c"), 1_000));
        List<Integer> failedLabels = new ArrayList<>();
        chain.liar.getScript("a").commandFilter = commands -> {
            failedLabels.addAll(commands.getFailedRoutesList());
            return commands;
        };
        for (String id : List.of("a", "c")) {
            chain.liar.getScript(id).helloFilter = message -> replaceLabel(message, orphanLabel, label);
        }
        watchedFlows.add(logged);

        loseState(Loss.TOP_GROUP);

        assertThat(chain.getRecord(logged).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(chain.getRouteLabel(logged)).isNotEqualTo(label);
        assertThat(failedLabels).isEmpty();
    }

    @Test
    void inventedOrphanMovesNoFlowThatAvoidsItsDomain() {
        start(false, "200 a b", "200 x c");
        FlowSpec bystander = chain.putFlow(chain.createFlow("a", "b"), 1_000);
        int label = chain.getRouteLabel(bystander);
        saveBackups();
        int orphanLabel = chain.getRouteLabel(chain.putFlow(chain.createFlow("x", "c"), 1_000));
        chain.liar.getScript("x").helloFilter = message -> replaceLabel(message, orphanLabel, label);

        loseState(Loss.TOP_GROUP);
        assertThat(chain.getRouteLabel(bystander)).isEqualTo(label);

        chain.deleteFlow(bystander, 6_000);
        assertThat(chain.cluster.getGroup("b").collectMetrics().get("bulkhead_domain_hops"))
                .isZero();
    }

    /** Domain x never has all its switches read, so it can claim a loss at any time. It then withholds its survey. */
    @Test
    void falseClaimOfLostStateDelaysABystanderOnceByLessThanADeadline() {
        start(false, "200 a b c", "200 x b");
        watchedFlows.add(chain.putFlow(chain.createFlow("a", "c"), 1_000));
        ScriptedLiar.Script liar = chain.liar.getScript("x");
        liar.helloFilter = message -> message.toBuilder()
                .setHello(message.getHello().toBuilder().addUnreadPorts(0))
                .build();
        restartParent();
        liar.helloFilter = message -> message.getHello().hasSurvey()
                ? message.toBuilder().clearHello().build()
                : message.toBuilder()
                        .setHello(message.getHello().toBuilder().setHasLostState(true))
                        .build();

        List<Long> delaysMs = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            if (count % 20 == 0) {
                chain.cluster.getGroup("x").closeConnections();
            }
            FlowSpec flow = chain.putFlow(chain.createFlow("a", "c"), 0);
            delaysMs.add(chain.measureMsUntil(() -> chain.isForwarding(flow)));
            chain.runForMs(20);
        }

        assertThat(listAlarmKinds()).contains("state_recovery");
        assertThat(delaysMs)
                .allMatch(delayMs -> delayMs < 1_000)
                .filteredOn(delayMs -> delayMs > 200)
                .hasSize(1);
    }

    private static ChildMessage replaceLabel(ChildMessage message, int oldLabel, int newLabel) {
        ChildMessage.Builder forged = message.toBuilder();
        Hello.Builder hello = forged.getHelloBuilder();
        Stream.concat(
                        hello.getHopsBuilderList().stream(),
                        hello.getSurveyBuilder().getHopsBuilderList().stream()
                                .map(surveyed -> surveyed.getHopBuilder()))
                .filter(hop -> hop.getRouteLabel() == oldLabel)
                .forEach(hop -> hop.setRouteLabel(newLabel));
        hello.getSurveyBuilder().getFlowsBuilderList().stream()
                .flatMap(flow -> flow.getPathsBuilderList().stream())
                .filter(path -> path.getRouteLabel() == oldLabel)
                .forEach(path -> path.setRouteLabel(newLabel));
        return forged.build();
    }

    /** Region west first says that a domain is unread, and has nothing new to say when that returns. */
    @Test
    void recoveryEndsWhenARegionHasReadItsLastDomain() {
        start(true, "200 a b c d");
        FlowSpec flow = chain.putFlow(chain.createFlow("b", "d"), 1_000);
        saveBackups();
        chain.deleteFlow(flow, 6_000);
        flow = chain.putFlow(chain.createFlow("b", "d"), 1_000);
        chain.cluster.getGroup("a").injectFault(Group.Fault.KILL, 12 * SECOND_NS, true);
        chain.cluster.getGroup("east").loseDisks(true, 8 * SECOND_NS);
        chain.deleteFlow(flow, 2_000);
        chain.cluster.getGroup("west").loseDisks(true, SECOND_NS);
        restartParent();
        chain.runForMs(20_000);

        assertRecovered();
        assertThat(List.of("c", "d"))
                .map(id -> chain.cluster.getGroup(id).collectMetrics().get("bulkhead_domain_hops"))
                .containsOnly(0.0);
    }

    /** The region's old log lists the flow's deleted predecessor, which stays until the ingress switch is read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedPredecessorInAnOldLogHidesNoFlowWithItsMatch(boolean isPutAfterLoss) {
        start(true, "200 a b c d");
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 1_000);
        chain.cluster.getOperator().deleteFlow(flow.getId());
        chain.liar.getScript("a").commandFilter = commands -> {
            if (commands.getRemovedFlowsCount() > 0) {
                chain.cluster.getGroup("west").saveBackup();
            }
            return commands;
        };
        chain.runForMs(2_000);
        if (!isPutAfterLoss) {
            chain.putFlow(flow.toBuilder(), 1_000);
        }
        SwitchNode ingress = chain.fabric.getDomainSwitches("a").get(0);
        chain.fabric.setSwitchDown(ingress, true, ChainFixture.MS);
        chain.cluster.getGroup("west").loseDisks(true, SECOND_NS);
        chain.putFlow(flow.toBuilder(), 100);
        restartParent();

        chain.fabric.setSwitchDown(ingress, false, ChainFixture.MS);
        chain.runForMs(15_000);

        assertThat(chain.isForwarding(flow)).isTrue();
        assertRecovered();
    }

    private void start(boolean hasRegions, String... chains) {
        chain = createChain(hasRegions, chains);
        watchFlows();
    }

    private void watchFlows() {
        chain.repeatTask(2, () -> assertThat(watchedFlows).allMatch(chain::isForwarding));
    }

    private static ChainFixture createChain(boolean hasRegions, String... chains) {
        return new ChainFixture(Conditions.FAST, hasRegions ? REGIONS : Map.of(), chains);
    }

    private List<Hop> recordHops(String domainId) {
        List<Hop> hops = new ArrayList<>();
        chain.liar.getScript(domainId).commandFilter = commands -> {
            hops.addAll(commands.getHopsList());
            return commands;
        };
        return hops;
    }

    private void saveBackups() {
        chain.cluster.getGroups().forEach(Group::saveBackup);
    }

    private void loseState(Loss loss) {
        for (Group group : chain.cluster.getGroups()) {
            if (loss == Loss.TOP_GROUP_AND_LATER_REGIONS && REGIONS.containsValue(group.getId())) {
                group.saveBackup();
                group.restoreBackup(SECOND_NS);
            } else if (loss == Loss.OLD_DISKS) {
                group.loseDisks(true, SECOND_NS);
            } else if (loss == Loss.ALL_GROUPS
                    || group == getParent()
                    || (loss == Loss.TOP_GROUP_AND_REGIONS && REGIONS.containsValue(group.getId()))) {
                group.restoreBackup(SECOND_NS);
            }
        }
        chain.runForMs(12_000);
    }

    private void restartParent() {
        getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(8_000);
    }

    private Group getParent() {
        return chain.cluster.getGroup(Network.PARENT_GROUP);
    }

    private List<Orphan> listOrphans() {
        return new OrphanClient(chain).listOrphans();
    }

    private List<String> listAlarmKinds() {
        return Lists.transform(chain.cluster.getOperator().findOverview().getAlarmsList(), Alarm::getKind);
    }

    private void assertRecovered() {
        assertThat(listOrphans()).isEmpty();
        assertThat(listAlarmKinds()).doesNotContain("unknown_flows", "state_recovery", "parent_state_lost");
    }
}
