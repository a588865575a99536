package io.bulkhead.simulator;

import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.simulator.cluster.Cluster;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.Fabric;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.network.Packet;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The top group or a region returns to a backup from before a cut, or has old or empty disks. */
class RestoredParentTest {
    private static final List<String> GROUPS_AND_REGIONS = List.of(
            "parent:",
            "parent:a=west b=west c=east d=east e=east",
            "west:a=west b=west c=east d=east e=east",
            "east:a=west b=west c=east d=east e=east",
            "ends:a=ends e=ends b=middle c=middle d=middle",
            "middle:a=ends e=ends b=middle c=middle d=middle",
            "most:a=most b=most c=most e=most",
            "outer:a=inner c=inner inner=outer e=outer",
            "inner:a=inner c=inner inner=outer e=outer");

    private enum Loss {
        BACKUP,
        OLD_DISKS,
        EMPTY_DISKS
    }

    private enum RestoreFault {
        NONE,
        ABSENT_SOURCE,
        RESTORED_REGION,
        EMPTY_REGION
    }

    private static final String NESTED_REGION = "inner:a=inner c=inner inner=outer e=outer";

    private Scheduler scheduler = new Scheduler(1, null);
    private Fabric fabric = new Fabric(scheduler, TestNetworks.createBranches(WIDE_KBPS, WIDE_KBPS));
    private final ScriptedLiar liar = new ScriptedLiar();
    private final List<String> outcomes = new ArrayList<>();

    static Stream<Arguments> streamLosses() {
        return Lists.<Object>cartesianProduct(GROUPS_AND_REGIONS, List.of(Loss.values()), List.of("", "a", "e"))
                .stream()
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest
    @MethodSource("streamLosses")
    void flowsThatMovedSinceTheBackupStay(String groupAndRegions, Loss loss, String absentId) {
        String groupId = groupAndRegions.split(":", -1)[0];
        Cluster cluster = startCluster(groupAndRegions.split(":", -1)[1]);
        List<FlowSpec> flows = new ArrayList<>(List.of(
                createFlow(1).build(),
                createFlow(2).setBidirectional(true).setPriority(7).build(),
                createFlow(3)
                        .setSource(getEndpointId("a", 1))
                        .setDestination(getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK)
                        .build()));
        putFlows(cluster, flows);
        cluster.getGroup(groupId).saveBackup();
        fabric.setLinkCut(fabric.getNetwork().getSrlgLinks("b").get(0).id(), true, 0);
        if (!groupId.equals(Network.PARENT_GROUP)) {
            flows.add(createFlow(4).build());
            flows.add(createFlow(5).setDestination(getEndpointId("a", 1)).build());
        }
        putFlows(cluster, flows);
        List<List<PathRecord>> paths = flows.stream()
                .map(flow -> listPathsWithoutDomains(getRecord(cluster, flow)))
                .toList();

        if (!absentId.isEmpty()) {
            cluster.getGroup(absentId).injectFault(Group.Fault.KILL, 14 * SECOND_NS, true);
        }
        if (loss != Loss.BACKUP) {
            cluster.getGroup(groupId).loseDisks(loss == Loss.OLD_DISKS, SECOND_NS);
            runWithTraffic(flows);
        }
        if (loss == Loss.BACKUP || groupId.equals(Network.PARENT_GROUP)) {
            restoreWithTraffic(cluster.getGroup(groupId), flows);
        }
        runWithTraffic(flows);

        assertThat(flows).map(flow -> getRecord(cluster, flow).getState()).containsOnly(FlowState.INSTALLED);
        assertThat(flows)
                .map(flow -> listPathsWithoutDomains(getRecord(cluster, flow)))
                .isEqualTo(paths);
    }

    /** The leg IDs fix a route's domains. An adopted route lacks only their names. */
    private static List<PathRecord> listPathsWithoutDomains(FlowRecord record) {
        return record.getPathsList().stream()
                .map(path -> path.hasRoute()
                        ? path.toBuilder()
                                .setRoute(path.getRoute().toBuilder().clearDomains())
                                .build()
                        : path)
                .toList();
    }

    static Stream<Arguments> streamLossesOfTwoTiers() {
        List<String> regions = List.of(
                "west:a=west b=west c=east d=east e=east",
                "most:a=most b=most c=most e=most",
                "inner outer:a=inner c=inner inner=outer e=outer");
        return Lists.<Object>cartesianProduct(regions, List.of(Loss.values()), List.of(false, true)).stream()
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest
    @MethodSource("streamLossesOfTwoTiers")
    void topGroupAndARegionRecoverTogether(String groupsAndRegions, Loss loss, boolean hasLaterChanges) {
        Cluster cluster = startCluster(groupsAndRegions.split(":", -1)[1]);
        List<FlowSpec> flows = List.of(
                createFlow(1).build(),
                createFlow(2).setBidirectional(true).build(),
                createFlow(3).setDestination(getEndpointId("a", 1)).build());
        FlowSpec deleted = createFlow(4).build();
        cluster.getOperator().putFlow(deleted);
        putFlows(cluster, flows);
        cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec later = createFlow(5).build();
        if (hasLaterChanges) {
            cluster.getOperator().deleteFlow(deleted.getId());
            putFlows(
                    cluster,
                    List.of(flows.get(0).toBuilder().setBandwidthKbps(2_000).build(), later));
        }

        for (String id : Splitter.on(' ').split(groupsAndRegions.split(":", -1)[0])) {
            if (loss == Loss.BACKUP) {
                cluster.getGroup(id).restoreBackup(SECOND_NS);
            } else {
                cluster.getGroup(id).loseDisks(loss == Loss.OLD_DISKS, SECOND_NS);
            }
        }
        restoreWithTraffic(cluster.getGroup(Network.PARENT_GROUP), flows);
        runWithTraffic(List.of(hasLaterChanges ? later : deleted));
        assertThat(fabric.walkTables(FlowKey.of(deleted), false) == null).isEqualTo(hasLaterChanges);
        new OrphanClient(scheduler, cluster).discardAllOrphans();
        runWithTraffic(flows);

        assertThat(fabric.walkTables(FlowKey.of(later), false)).isNull();
        for (FlowSpec flow : flows) {
            FlowRecord record = getRecord(cluster, flow);
            assertThat(record.getState()).isEqualTo(FlowState.INSTALLED);
            assertThat(record.hasHealth()).as(record.toString()).isFalse();
            assertThat(record.getPaths(0).getBandwidthKbps()).isEqualTo(flow.getBandwidthKbps());
        }
    }

    @Test
    void discardReturnsTheNetworkToTheRequestsOfTheBackup() {
        Cluster cluster = startCluster("");
        List<FlowSpec> flows = List.of(
                createFlow(1).build(),
                createFlow(2).setDestination(getEndpointId("a", 1)).build());
        putFlows(cluster, flows);
        cluster.getGroup(Network.PARENT_GROUP).saveBackup();
        putFlows(
                cluster,
                Lists.transform(
                        flows,
                        flow -> flow.toBuilder()
                                .setBandwidthKbps(2_000)
                                .addExcludeDomains("b")
                                .build()));
        FlowSpec later = createFlow(3).build();
        putFlows(cluster, List.of(later));
        long lastVersion = getRecord(cluster, later).getPaths(0).getVersion();

        restoreWithTraffic(cluster.getGroup(Network.PARENT_GROUP), flows);
        runWithTraffic(List.of(later));
        new OrphanClient(scheduler, cluster).discardAllOrphans();
        runWithTraffic(flows);

        assertThat(fabric.walkTables(FlowKey.of(later), false)).isNull();
        for (FlowSpec flow : flows) {
            FlowRecord record = getRecord(cluster, flow);
            assertThat(record.getState()).isEqualTo(FlowState.INSTALLED);
            assertThat(record.getSpec()).isEqualTo(flow);
            assertThat(record.getPaths(0).getBandwidthKbps()).isEqualTo(flow.getBandwidthKbps());
            assertThat(record.getPaths(0).getVersion()).isGreaterThan(lastVersion);
        }
    }

    @Test
    void restoreInterruptsNoRecreatedFlow() {
        Cluster cluster = startCluster("");
        List<FlowSpec> flows = recreateFlowsAfterBackups(cluster);

        restoreWithTraffic(cluster.getGroup(Network.PARENT_GROUP), flows);
    }

    static Stream<Arguments> streamFaultsOfARestore() {
        List<String> regions = List.of(
                "west:a=west b=west c=east d=east e=east",
                "most:a=most b=most c=most e=most",
                "outer:a=inner c=inner inner=outer e=outer",
                NESTED_REGION);
        return Lists.<Object>cartesianProduct(regions, List.of(RestoreFault.values())).stream()
                // The next test has this case.
                .filter(values -> !values.equals(List.of(NESTED_REGION, RestoreFault.RESTORED_REGION)))
                .map(values -> Arguments.of(values.toArray()));
    }

    @Test
    void restoreOfANestedRegionInterruptsNoRecreatedFlow() {
        restoreInterruptsNoRecreatedFlowOfARegion(NESTED_REGION, RestoreFault.RESTORED_REGION);
    }

    /** The order of the three groups' Hellos decides which of them assigns a key first. */
    @RepeatedTest(20)
    void restoreOfANestedRegionInterruptsNoRecreatedFlowInAnyOrder(RepetitionInfo repetition) {
        scheduler = new Scheduler(20 + repetition.getCurrentRepetition(), null);
        fabric = new Fabric(scheduler, TestNetworks.createBranches(WIDE_KBPS, WIDE_KBPS));

        restoreInterruptsNoRecreatedFlowOfARegion(NESTED_REGION, RestoreFault.RESTORED_REGION);
    }

    @ParameterizedTest
    @MethodSource("streamFaultsOfARestore")
    void restoreInterruptsNoRecreatedFlowOfARegion(String groupAndRegions, RestoreFault fault) {
        Cluster cluster = startCluster(groupAndRegions.split(":", -1)[1]);
        Group region = cluster.getGroup(groupAndRegions.split(":", -1)[0]);
        List<FlowSpec> flows = recreateFlowsAfterBackups(cluster);

        switch (fault) {
            case NONE -> {}
            case ABSENT_SOURCE -> cluster.getGroup("a").injectFault(Group.Fault.KILL, 14 * SECOND_NS, true);
            case RESTORED_REGION -> region.restoreBackup(SECOND_NS);
            case EMPTY_REGION -> region.loseDisks(false, SECOND_NS);
        }
        restoreWithTraffic(cluster.getGroup(Network.PARENT_GROUP), flows);
        region.injectFault(Group.Fault.KILL, SECOND_NS, true);
        runWithTraffic(flows);

        assertThat(flows).map(flow -> getRecord(cluster, flow).getState()).containsOnly(FlowState.INSTALLED);
        flows.forEach(flow -> cluster.getOperator().deleteFlow(flow.getId()));
        scheduler.runFor(5 * SECOND_NS);
        assertThat(flows).map(flow -> getRecord(cluster, flow).getState()).containsOnly(FlowState.DELETED);
        assertThat(flows).flatMap(FlowKey::listKeys).allMatch(key -> fabric.walkTables(key, false) == null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=west b=west c=east d=east e=east", "a=inner c=inner inner=outer e=outer"})
    void recreatedFlowsOfAnAbsentSourceAreUnknownUntilItReturns(String regions) {
        Cluster cluster = startCluster(regions);
        List<FlowSpec> flows = recreateFlowsAfterBackups(cluster);
        cluster.getGroup("a").injectFault(Group.Fault.KILL, 14 * SECOND_NS, true);

        restoreWithTraffic(cluster.getGroup(Network.PARENT_GROUP), flows);
        assertThat(flows)
                .map(flow -> getRecord(cluster, flow).getHealth().getLevel())
                .containsOnly(FlowHealth.Level.UNKNOWN);

        runWithTraffic(flows);
        assertThat(flows).map(flow -> getRecord(cluster, flow).getState()).containsOnly(FlowState.INSTALLED);
    }

    private List<FlowSpec> recreateFlowsAfterBackups(Cluster cluster) {
        List<FlowSpec> flows = List.of(
                createFlow(1).build(),
                createFlow(2).setBidirectional(true).build(),
                createFlow(3).setDestination(getEndpointId("a", 1)).build(),
                createFlow(4)
                        .setSource(getEndpointId("a", 1))
                        .setDestination(getEndpointId("e", 0))
                        .addDiversity(Diversity.LINK)
                        .build());
        putFlows(cluster, flows);
        cluster.getGroups().forEach(Group::saveBackup);
        flows.forEach(flow -> cluster.getOperator().deleteFlow(flow.getId()));
        scheduler.runFor(5 * SECOND_NS);
        putFlows(cluster, flows);
        return flows;
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=west b=west c=east d=east e=east", "a=inner c=inner inner=outer e=outer"})
    void parentWithoutABackupTakesOverTheFlowsThatArePutAgain(String regions) {
        Cluster cluster = startCluster(regions);
        List<FlowSpec> flows = List.of(
                createFlow(1).setBidirectional(true).build(),
                createFlow(2).setDestination(getEndpointId("a", 1)).build());
        putFlows(cluster, flows);
        Group parent = cluster.getGroup(Network.PARENT_GROUP);

        parent.loseDisks(false, SECOND_NS);
        runWithTraffic(flows);
        assertThat(cluster.getOperator().findOverview().getAlarmsList())
                .map(Alarm::getKind)
                .contains("parent_state_lost");
        putFlows(cluster, Lists.reverse(flows));
        parent.saveBackup();
        restoreWithTraffic(parent, flows);

        assertThat(flows).map(flow -> getRecord(cluster, flow).getState()).containsOnly(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @CsvSource({"'', 1", "'', 8", "a=west b=west c=east d=east e=east, 1", "a=west b=west c=east d=east e=east, 8"})
    void backupTakesOverTheFlowsAfterEveryGroupHasLostItsDisks(String regions, int domainOutageSeconds) {
        Cluster cluster = startCluster(regions);
        List<FlowSpec> flows = List.of(
                createFlow(1).setBidirectional(true).build(),
                createFlow(2).setDestination(getEndpointId("a", 1)).build());
        putFlows(cluster, flows);
        Group parent = cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        List<Group> domains = Lists.transform(TestNetworks.DOMAINS, cluster::getGroup);

        for (Group group : cluster.getGroups()) {
            group.loseDisks(false, (domains.contains(group) ? domainOutageSeconds : 1) * SECOND_NS);
        }
        runWithTraffic(flows);
        runWithTraffic(flows);
        parent.injectFault(Group.Fault.KILL, SECOND_NS, true);
        runWithTraffic(flows);
        restoreWithTraffic(parent, flows);

        assertThat(flows).map(flow -> getRecord(cluster, flow).getState()).containsOnly(FlowState.INSTALLED);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 4", "true, 4"})
    void regionAndAllItsDomainsLoseTheirDisks(boolean hasOldDisks, int domainOutageSeconds) {
        Cluster cluster = startCluster("a=west b=west c=east d=east e=east");
        cluster.getGroups().forEach(Group::saveBackup);
        List<FlowSpec> flows = List.of(
                createFlow(1).setBidirectional(true).build(),
                createFlow(2).setDestination(getEndpointId("b", 1)).build(),
                createFlow(3).setDestination(getEndpointId("a", 1)).build());
        FlowSpec deleted = createFlow(4).build();
        cluster.getOperator().putFlow(deleted);
        putFlows(cluster, flows);
        List<List<PathRecord>> paths = flows.stream()
                .map(flow -> getRecord(cluster, flow).getPathsList())
                .toList();

        cluster.getGroup("west").loseDisks(hasOldDisks, SECOND_NS);
        List.of("a", "b").forEach(id -> cluster.getGroup(id).loseDisks(hasOldDisks, domainOutageSeconds * SECOND_NS));
        cluster.getOperator().deleteFlow(deleted.getId());
        runWithTraffic(flows);

        assertThat(flows).map(flow -> getRecord(cluster, flow).getPathsList()).isEqualTo(paths);
        assertThat(getRecord(cluster, deleted).getState()).isEqualTo(FlowState.DELETED);
        assertThat(fabric.walkTables(FlowKey.of(deleted), false)).isNull();
    }

    /** The region learns the old path's bandwidth from a meter, and the new request needs all of it as a credit. */
    @Test
    void flowGrowsToItsLinkAfterItsRegionAndSourceLoseTheirDisks() {
        ChainFixture fixture = new ChainFixture(
                Conditions.FAST, Map.of("a", "west", "b", "west", "c", "east"), "200/2000 a b", "200 b c");
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "c").setBandwidthKbps(1_000), 2_000);

        List.of("west", "a").forEach(id -> fixture.cluster.getGroup(id).loseDisks(false, SECOND_NS));
        fixture.putFlow(flow.toBuilder().setBandwidthKbps(2_000), 15_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void nextLeaderCompletesARouteThatEntersTheRegionTwice() {
        Cluster cluster = startCluster("a=ends e=ends b=middle c=middle d=middle");
        List<FlowSpec> flows = List.of(createFlow(1).build());
        putFlows(cluster, flows);
        Group region = cluster.getGroup("ends");

        cluster.getGroup("e").injectFault(Group.Fault.KILL, 10 * SECOND_NS, true);
        region.loseDisks(false, SECOND_NS);
        runWithTraffic(flows);
        region.injectFault(Group.Fault.KILL, 2 * SECOND_NS, true);
        runWithTraffic(flows);

        assertThat(getRecord(cluster, flows.get(0)).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void flowOfAnAbsentSourceKeepsItsCapacity() {
        ChainFixture fixture = new ChainFixture("200 a b", "200/1000 b c");
        Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);
        parent.saveBackup();
        FlowSpec lost = fixture.putFlow(fixture.createFlow("a", "c").setBandwidthKbps(800), 1_000);
        fixture.cluster.getGroup("a").injectFault(Group.Fault.KILL, 20 * SECOND_NS, true);
        parent.restoreBackup(SECOND_NS);
        fixture.runForMs(15_000);

        FlowSpec later = fixture.putFlow(fixture.createFlow("b", "c").setBandwidthKbps(800), 3_000);
        assertThat(fixture.isForwarding(lost)).isTrue();
        assertThat(fixture.getRecord(later).getState()).isEqualTo(FlowState.REFUSED);

        fixture.runForMs(8_000);
        assertThat(fixture.isForwarding(lost)).isTrue();
        new OrphanClient(fixture).discardAllOrphans();
        fixture.runForMs(5_000);
        assertThat(fixture.isForwarding(lost)).isFalse();
        assertThat(fixture.isForwarding(later)).isTrue();
    }

    @Test
    void liarCannotClaimTheKeyOfAnotherDomainsFlow() {
        Cluster cluster = startCluster("a=most b=most d=most e=most");
        cluster.getGroup("most").saveBackup();
        List<FlowSpec> flows = List.of(createFlow(1).build());
        putFlows(cluster, flows);
        Ingress claim = Ingress.newBuilder()
                .setFlowKey(getRecord(cluster, flows.get(0)).getKey())
                .setSpec(createFlow(1).setSource(getEndpointId("d", 0)))
                .build();
        liar.getScript("d").helloFilter = message -> {
            ChildMessage.Builder forged = message.toBuilder();
            forged.getHelloBuilder().getSurveyBuilder().addFlowsBuilder().setRequest(claim);
            return forged.build();
        };

        restoreWithTraffic(cluster.getGroup("most"), flows);

        assertThat(getRecord(cluster, flows.get(0)).getState()).isEqualTo(FlowState.INSTALLED);
    }

    private Cluster startCluster(String regions) {
        Map<String, String> regionIds =
                Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(regions);
        Cluster cluster = new Cluster(scheduler, fabric, regionIds, liar, ParentMode.MODEL);
        scheduler.runFor(5 * SECOND_NS);
        return cluster;
    }

    private void putFlows(Cluster cluster, List<FlowSpec> flows) {
        flows.forEach(cluster.getOperator()::putFlow);
        scheduler.runFor(5 * SECOND_NS);
    }

    private void restoreWithTraffic(Group group, List<FlowSpec> flows) {
        group.restoreBackup(SECOND_NS);
        runWithTraffic(flows);
    }

    private void runWithTraffic(List<FlowSpec> flows) {
        for (int count = 0; count < 1_000; count++) {
            flows.stream()
                    .flatMap(flow -> FlowKey.listKeys(flow).stream())
                    .forEach(key -> fabric.sendPacket(key, (wires, outcome) -> outcomes.add(outcome)));
            scheduler.runFor(10 * MILLISECOND_NS);
        }
        assertThat(Set.copyOf(outcomes)).containsOnly(Packet.DELIVERED);
    }

    private static FlowRecord getRecord(Cluster cluster, FlowSpec flow) {
        return Objects.requireNonNull(cluster.getOperator().findRecord(flow.getId()));
    }

    private static FlowSpec.Builder createFlow(int port) {
        return TestNetworks.createFlow(port, 1_000).toBuilder();
    }
}
