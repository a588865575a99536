package io.bulkhead.simulator;

import static io.bulkhead.model.network.Network.PARENT_GROUP;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.TestNetworks.NARROW_KBPS;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.TestNetworks.createFlow;
import static io.bulkhead.simulator.runtime.Scheduler.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.Settings;
import io.bulkhead.controller.domain.DomainUsage;
import io.bulkhead.controller.parent.ParentUsage;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.SharedSrlg;
import io.bulkhead.model.Site;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.DomainStatus;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Groups take another inventory, each at its own time. Flows go from a to e through b, whose interior is narrow, or
 * through the slower c.
 */
class NetworkChangeTest {
    /** The numbers of the boundary links that enter e, and of the endpoint and the switch that no flow needs. */
    private static final int SLOW_B_E = 3;

    private static final int FAST_B_E = 4;
    private static final int SPARE_ENDPOINT = 2;
    private static final int SPARE_SWITCH = 2;

    private static final FlowSpec FLOW = createFlow(1, 1_000);

    private final NetworkBuilder builder = new NetworkBuilder();
    private final List<Switch> source = builder.addDomain("a", 3);
    private final String firstLink = builder.addLink(source.get(0), source.get(1), 100, WIDE_KBPS, List.of());
    private final String fastLink = addOtherElements();

    private ContainmentFixture fixture;

    private String addOtherElements() {
        builder.addLink(source.get(0), source.get(1), 200, WIDE_KBPS, List.of());
        builder.addLink(source.get(2), source.get(1), 100, WIDE_KBPS, List.of());
        List<Switch> destination = builder.addDomain("e", 2);
        List<Switch> b = builder.addDomain("b", 2);
        List<Switch> c = builder.addDomain("c", 1);
        builder.addLink(destination.get(0), destination.get(1), 100, WIDE_KBPS, List.of());
        builder.addLink(destination.get(0), destination.get(1), 200, WIDE_KBPS, List.of());
        builder.addLink(b.get(0), b.get(1), 100, NARROW_KBPS, List.of("duct"));
        builder.addLink(source.get(1), c.get(0), 3_000, WIDE_KBPS, List.of());
        builder.addLink(c.get(0), destination.get(0), 3_000, WIDE_KBPS, List.of());
        builder.addLink(source.get(1), b.get(0), 500, WIDE_KBPS, List.of("duct"));
        builder.addLink(b.get(1), destination.get(0), 900, WIDE_KBPS, List.of());
        return builder.addLink(b.get(1), destination.get(0), 500, WIDE_KBPS, List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childIsNotPenalizedForElementsThatItsParentLacks(boolean hasRegions) {
        fixture = new ContainmentFixture(
                builder.build(), hasRegions ? Map.of("a", "ra", "b", "rb", "c", "rc", "e", "re") : Map.of());

        changeParent(parent -> removeSrlg(parent.removeBoundaryLinks(FAST_B_E).removeEndpoints(SPARE_ENDPOINT)));
        FlowSpec wide = createFlow(2, 2 * NARROW_KBPS);
        fixture.putFlow(FLOW, 1_000);
        fixture.putFlow(wide, 1_000);

        assertAllHealthy();
        assertThat(fixture.getRecord(FLOW).getPaths(0).getRoute().getLinksList())
                .endsWith(2 * SLOW_B_E);
        assertThat(fixture.isRoutedThrough(wide, "c")).isTrue();
    }

    @Test
    void childIsNotPenalizedForAnEndpointThatHasMoved() {
        startNetwork();

        changeParent(parent -> parent.getEndpointsBuilder(SPARE_ENDPOINT).setDomain(1));

        assertAllHealthy();
    }

    @Test
    void childIsNotPenalizedForPortsThatHaveMovedApart() {
        startNetwork();

        changeParent(parent -> {
            parent.getBoundaryLinksBuilder(2).setSiteB(Site.newBuilder().setLatitude(10));
            parent.getBoundaryLinksBuilder(FAST_B_E).setSiteA(Site.newBuilder().setLatitude(11));
        });
        fixture.putFlow(FLOW, 1_000);

        assertAllHealthy();
        assertThat(fixture.getRecord(FLOW).getState()).isEqualTo(FlowState.INSTALLED);
    }

    @Test
    void parentStartsWithoutTheLinkOfABrokenPath() {
        startNetwork();
        fixture.installFlow(FLOW);
        SwitchNode ingress = fixture.simulation.fabric().getSwitch(source.get(0).id());
        ingress.getHost().closeConnections();
        ingress.getHost().setIsolated(true);
        fixture.runForMs(500);
        cutLink(firstLink);
        cutLink(fastLink);

        changeParent(parent -> parent.removeBoundaryLinks(FAST_B_E));
        ingress.getHost().setIsolated(false);
        fixture.runForMs(5_000);

        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    /** Release 0.3.0 admitted this change. */
    @Test
    void flowIsRepairedAfterItsSrlgWasRemoved() {
        startNetwork();
        FlowSpec diverse = FLOW.toBuilder().addDiversity(Diversity.SRLG).build();
        fixture.installFlow(diverse);

        changeParent(NetworkChangeTest::removeSrlg);
        cutLink(fixture.simulation
                .cluster()
                .getParentInventories()
                .get(PARENT_GROUP)
                .getBoundaryLinks(0)
                .getId());

        assertThat(fixture.getRecord(diverse).getRefusal().getReason()).isEqualTo(RefusalReason.NO_DIVERSE_PATH);
    }

    @Test
    void domainStartsWithoutADeadSwitch() {
        startNetwork();
        SwitchNode spare =
                fixture.simulation.fabric().getSwitch(source.get(SPARE_SWITCH).id());
        fixture.simulation.fabric().setSwitchDown(spare, true, 0);
        fixture.runForMs(5_000);

        changeDomain("a", NetworkChangeTest::removeSpareSwitch);
        fixture.putFlow(FLOW, 1_000);

        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalOfADeadSwitchCompletesTheDeletesOfItsFlows(boolean isDeleteFirst) {
        startNetwork();
        FlowSpec flow = FLOW.toBuilder()
                .setSource(NetworkBuilder.getEndpointId("a", SPARE_ENDPOINT))
                .build();
        fixture.installFlow(flow);
        SwitchNode spare =
                fixture.simulation.fabric().getSwitch(source.get(SPARE_SWITCH).id());
        spare.getHost().setIsolated(isDeleteFirst);
        fixture.simulation.fabric().setSwitchDown(spare, !isDeleteFirst, 0);
        fixture.runForMs(5_000);
        fixture.simulation.getOperator().deleteFlow(flow.getId());
        fixture.runForMs(5_000);
        fixture.simulation.fabric().setSwitchDown(spare, true, 0);
        fixture.runForMs(10_000);
        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.PENDING);

        changeParent(parent -> {
            InventoryUsage usage = ParentUsage.read(parent.build(), copyStore(PARENT_GROUP));
            assertThat(usage.endpoints().get(SPARE_ENDPOINT)).isFalse();
            parent.removeEndpoints(SPARE_ENDPOINT);
        });
        changeDomain("a", domain -> {
            InventoryUsage usage = DomainUsage.read(domain.build(), copyStore("a"));
            assertThat(usage.switches().get(SPARE_SWITCH)).isFalse();
            removeSpareSwitch(domain);
        });

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
        assertAllHealthy();
    }

    /** Release 0.3.0 recorded no next numbers, so the first element after an upgrade can get a removed one's. */
    @Test
    void recordsOfRemovedElementsDoNotPassToTheirNumbers() {
        startNetwork();
        FlowSpec pinned = FLOW.toBuilder().setPinned(true).build();
        fixture.installFlow(pinned);
        cutLink(fastLink);
        fixture.simulation
                .getOperator()
                .sendRequest(
                        GatewayMessage.newBuilder()
                                .setSetQuarantine(SetQuarantine.newBuilder()
                                        .setDomain("c")
                                        .setQuarantined(true)),
                        reply -> {});
        fixture.runForMs(1_000);
        assertThat(fixture.getDomainStatus("c").getState()).isEqualTo(TrustState.QUARANTINED);

        changeParent(parent -> parent.removeBoundaryLinks(FAST_B_E)
                .removeBoundaryLinks(1)
                .removeBoundaryLinks(0)
                .removeEndpoints(parent.getEndpointsCount() - 1)
                .removeDomains(3));
        fixture.simulation.fabric().setLinkCut(fastLink, false, 0);
        changeParent(parent -> {});

        assertAllHealthy();
        assertThat(fixture.getRecord(pinned).getRefusal().getReason()).isEqualTo(RefusalReason.PINNED);
    }

    @ParameterizedTest
    @ValueSource(strings = {PARENT_GROUP, "a", "b", "e"})
    void backupWithRemovedElementsIsRestored(String groupId) {
        startNetwork();
        FlowSpec spare = createFlow(2, 100).toBuilder()
                .setSource(getEndpointId("a", SPARE_SWITCH))
                .build();
        fixture.installFlow(FLOW);
        fixture.installFlow(spare);
        Group group = fixture.simulation.cluster().getGroup(groupId);
        group.saveBackup();
        long spareRevision = fixture.getRecord(spare).getRevision();
        fixture.simulation.getOperator().deleteFlow(spare.getId());
        cutLink(fastLink);
        changeParent(parent -> parent.removeBoundaryLinks(FAST_B_E).removeEndpoints(SPARE_ENDPOINT));
        changeDomain("a", NetworkChangeTest::removeSpareSwitch);
        changeDomain("b", domain -> domain.removePorts(domain.getPortsCount() - 1));
        changeDomain("e", domain -> domain.removePorts(domain.getPortsCount() - 1));
        long version = fixture.getRecord(FLOW).getPaths(0).getVersion();

        boolean restoresRequest = groupId.equals(PARENT_GROUP);
        if (restoresRequest) {
            fixture.simulation.checker().permitRollback(spare.getId(), spareRevision);
        }
        group.restoreBackup(100 * MILLISECOND_NS);
        fixture.runForMs(8_000);

        assertThat(fixture.getRecord(spare).getState())
                .isEqualTo(restoresRequest ? FlowState.REFUSED : FlowState.DELETED);

        assertAllHealthy();
        assertThat(fixture.deliversPacket(FLOW)).isTrue();
        assertThat(fixture.getRecord(FLOW).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(fixture.getRecord(FLOW).getPaths(0).getVersion()).isEqualTo(version);
    }

    /** One group lacks a link and an endpoint, and has a further SRLG. The simulator fails on an exception. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void groupsWithDifferentInventoriesKeepWorking(long seed) {
        Scheduler scheduler = new Scheduler(seed, null);
        scheduler.setConditions(Conditions.FAST.withSettings(Settings.DEFAULTS.withPlans(3, 1)));
        int tierCount = 2 + (int) (seed % 2);
        Network network = RandomNetwork.generate(scheduler, tierCount, 1);
        Simulation simulation = Simulation.start(
                scheduler,
                network,
                RandomNetwork.drawRegions(scheduler, network, tierCount),
                DomainWrapper.NONE,
                ParentMode.MODEL);
        Group group = scheduler.drawElement(simulation.cluster().getGroups());
        SharedSrlg extraSrlg =
                SharedSrlg.newBuilder().setNumber(9).setId("extra").build();
        RandomGenerator random = scheduler.getRandom();
        if (simulation.cluster().getParentInventories().containsKey(group.getId())) {
            simulation.cluster().changeParentInventory(group.getId(), parent -> {
                parent.addSharedSrlgs(extraSrlg);
                if (parent.getBoundaryLinksCount() > 1) {
                    parent.removeBoundaryLinks(random.nextInt(parent.getBoundaryLinksCount()))
                            .getBoundaryLinksBuilder(0)
                            .addSharedSrlgs(extraSrlg.getNumber());
                }
                if (parent.hasOutsideDomain()) {
                    parent.removeEndpoints(random.nextInt(parent.getEndpointsCount()));
                }
            });
        } else {
            simulation
                    .cluster()
                    .changeDomainInventory(
                            group.getId(),
                            domain -> domain.addSharedSrlgs(extraSrlg)
                                    .removePorts(random.nextInt(domain.getPortsCount()))
                                    .removeEndpoints(random.nextInt(domain.getEndpointsCount()))
                                    .getLinksBuilderList()
                                    .forEach(link -> link.addSharedSrlgs(extraSrlg.getNumber())));
        }
        group.injectFault(Group.Fault.KILL, 0, false);
        scheduler.runFor(3_000 * MILLISECOND_NS);

        RandomRequests requests = new RandomRequests(simulation);
        for (int count = 0; count < 40; count++) {
            requests.sendRequest();
            scheduler.runFor(100 * MILLISECOND_NS);
        }
        simulation.fabric().setLinkCut(scheduler.drawElement(network.links()).id(), true, 0);
        scheduler.runFor(5_000 * MILLISECOND_NS);

        assertThat(Objects.requireNonNull(simulation.getOperator().findOverview())
                        .toString())
                .doesNotContain(
                        TrustState.QUARANTINED.name(), TrustState.UNREACHABLE.name(), TrustState.SUSPECT.name());
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("bulkhead.operations.seeds", 40));
    }

    @Test
    void flowMayExcludeARemovedDomain() {
        startNetwork();
        changeParent(parent -> parent.addRemovedDomains("former"));

        fixture.putFlow(FLOW.toBuilder().addExcludeDomains("former").build(), 1_000);

        assertThat(fixture.deliversPacket(FLOW)).isTrue();
    }

    private void startNetwork() {
        Network network = builder.build();
        fixture = new ContainmentFixture(network);
    }

    private static void removeSrlg(ParentInventory.Builder parent) {
        parent.clearSharedSrlgs().getBoundaryLinksBuilderList().forEach(link -> link.clearSharedSrlgs());
    }

    private static void removeSpareSwitch(DomainInventory.Builder domain) {
        domain.removeSwitches(SPARE_SWITCH).removeLinks(2).removeEndpoints(SPARE_ENDPOINT);
    }

    private void cutLink(String linkId) {
        fixture.simulation.fabric().setLinkCut(linkId, true, 0);
        fixture.runForMs(5_000);
    }

    private void changeParent(Consumer<ParentInventory.Builder> edit) {
        fixture.simulation.cluster().changeParentInventory(PARENT_GROUP, edit);
        replaceLeader(PARENT_GROUP);
    }

    private void changeDomain(String domainId, Consumer<DomainInventory.Builder> edit) {
        fixture.simulation.cluster().changeDomainInventory(domainId, edit);
        replaceLeader(domainId);
    }

    private StoreContents copyStore(String groupId) {
        return fixture.simulation.cluster().getGroup(groupId).copyStore();
    }

    private void replaceLeader(String groupId) {
        fixture.simulation.cluster().getGroup(groupId).injectFault(Group.Fault.KILL, 0, false);
        fixture.runForMs(6_000);
    }

    private void assertAllHealthy() {
        assertThat(Objects.requireNonNull(fixture.simulation.getOperator().findOverview())
                        .getDomainsList())
                .extracting(DomainStatus::getState)
                .containsOnly(TrustState.HEALTHY);
    }
}
