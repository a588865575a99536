package io.bulkhead.simulator;

import static io.bulkhead.model.network.Network.PARENT_GROUP;
import static io.bulkhead.simulator.ChainFixture.TWIN_ENDPOINT;
import static io.bulkhead.simulator.NetworkBuilder.getEndpointId;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.domain.DomainUsage;
import io.bulkhead.controller.parent.ParentUsage;
import io.bulkhead.model.AccessPort;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the network moves, readdresses or removes endpoints of domain a, whose second switch has the link to b. */
class EndpointChangeTest {
    private static final String REGION = "west";
    private static final String LEAF_ENDPOINT = getEndpointId("a", 0);
    private static final String BORDER_ENDPOINT = getEndpointId("a", 1);
    private static final String REMOTE_ENDPOINT = getEndpointId("b", 1);
    private static final int UNUSED_NUMBER = 20;
    private static final int NEW_IP = 10 << 24 | 77;

    private ChainFixture chain;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWithholdsADeletedFlowOfAMovedSource(boolean isAddedAgain) {
        start(false);
        FlowSpec flow = putFlow(TWIN_ENDPOINT, REMOTE_ENDPOINT);
        getGroup(PARENT_GROUP).saveBackup();
        chain.deleteFlow(flow, 6_000);
        moveTwin(isAddedAgain);

        restoreGroup(PARENT_GROUP);
        restartGroup(PARENT_GROUP);

        assertThat(chain.getRecord(flow).getRefusal().getReason()).isEqualTo(RefusalReason.WITHHELD);
        assertThat(chain.isForwarding(flow)).isFalse();
        assertRecovered();
    }

    /** The second restore finds no entry, since the switches have restarted. */
    @Test
    void recreatedFlowOfAMovedSourceOutlastsTwoRestores() {
        start(false);
        FlowSpec flow = putFlow(TWIN_ENDPOINT, REMOTE_ENDPOINT);
        getGroup(PARENT_GROUP).saveBackup();
        chain.deleteFlow(flow, 6_000);
        moveTwin(true);
        chain.putFlow(flow.toBuilder(), 1_000);
        restoreGroup(PARENT_GROUP);
        assertInstalled(flow);
        getGroup(PARENT_GROUP).saveBackup();

        getGroup("a").injectFault(Group.Fault.KILL, 2 * SECOND_NS, true);
        setSwitchesDown("a", true);
        chain.runForMs(500);
        setSwitchesDown("a", false);
        restoreGroup(PARENT_GROUP);
        chain.runForMs(8_000);

        assertInstalled(flow);
    }

    @Test
    void destroyedDomainIsRemovedWithItsPendingDeletes() {
        start(false);
        List<FlowSpec> flows = putFlowsOfLeaf();
        getGroup("a").injectFault(Group.Fault.KILL, 1_000 * SECOND_NS, true);
        setSwitchesDown("a", true);
        chain.runForMs(5_000);
        flows.forEach(flow -> chain.deleteFlow(flow, 3_000));
        ParentInventory present = getParentInventory(PARENT_GROUP);
        assertThat(ParentUsage.read(present, copyStore(PARENT_GROUP)).domains().get(0))
                .isTrue();
        ParentInventory.Builder next = present.toBuilder().removeDomains(0).clearBoundaryLinks();
        removeEndpoints(next, endpoint -> endpoint.getDomain() == 0);

        assertThat(ParentUsage.read(present, next.build(), Set.of(), copyStore(PARENT_GROUP)))
                .isEqualTo(new InventoryUsage());
        assertThat(DomainUsage.read(getDomainInventory("b"), copyStore("b"))).isEqualTo(new InventoryUsage());
        changeParent(PARENT_GROUP, parent -> parent.clear().mergeFrom(next.build()));

        assertDeleted(flows);
    }

    @ParameterizedTest
    @CsvSource({
        "false, ''",
        "false, parent",
        "false, a",
        "false, a parent",
        "true, ''",
        "true, parent",
        "true, west",
        "true, a west parent"
    })
    void deadSwitchIsRemovedWithItsPendingDeletes(boolean hasRegion, String restoredGroups) {
        start(hasRegion);
        List<FlowSpec> flows = putFlowsOfLeaf();
        chain.cluster.getGroups().forEach(Group::saveBackup);
        chain.fabric.setSwitchDown(chain.fabric.getEndpointSwitch(LEAF_ENDPOINT), true, ChainFixture.MS);
        chain.runForMs(8_000);
        Stream.of(restoredGroups.split(" ")).filter(id -> !id.isEmpty()).forEach(this::restoreGroup);
        flows.forEach(flow -> chain.deleteFlow(flow, 3_000));
        List<String> parentIds =
                List.copyOf(chain.cluster.getParentInventories().keySet());

        for (String id : parentIds) {
            ParentInventory.Builder next = getParentInventory(id).toBuilder();
            removeLeaf(next);
            InventoryUsage usage = ParentUsage.read(getParentInventory(id), next.build(), Set.of(), copyStore(id));
            assertThat(usage.endpoints().stream()).as(id).isEmpty();
        }
        DomainInventory.Builder next = getDomainInventory("a").toBuilder();
        removeLeaf(next);
        InventoryUsage usage = DomainUsage.read(getDomainInventory("a"), next.build(), copyStore("a"));
        InventoryUsage expected = new InventoryUsage();
        // A domain with lost rules counts every remaining element as used.
        if (restoredGroups.startsWith("a")) {
            next.getSwitchesList().forEach(entry -> expected.switches().set(entry.getNumber()));
            next.getPortsList().forEach(port -> expected.boundaryLinks().set(port.getNumber()));
            next.getEndpointsList().forEach(endpoint -> expected.endpoints().set(endpoint.getNumber()));
        }
        assertThat(usage).isEqualTo(expected);
        parentIds.forEach(id -> changeParent(id, EndpointChangeTest::removeLeaf));
        changeDomain("a", EndpointChangeTest::removeLeaf);

        assertDeleted(flows);
        assertRecovered();
    }

    @Test
    void silentSwitchKeepsTheEndpointsOfAnUnconfirmedDelete() {
        start(false);
        FlowSpec flow = putFlow(LEAF_ENDPOINT, TWIN_ENDPOINT);
        chain.fabric.getEndpointSwitch(LEAF_ENDPOINT).getHost().setIsolated(true);
        chain.runForMs(5_000);
        chain.deleteFlow(flow, 5_000);
        DomainInventory present = getDomainInventory("a");

        InventoryUsage usage =
                DomainUsage.read(present, present.toBuilder().removeEndpoints(0).build(), copyStore("a"));

        assertThat(chain.isForwarding(flow)).isTrue();
        assertThat(usage.endpoints().stream()).containsExactly(0);
        ParentInventory parent = getParentInventory(PARENT_GROUP);
        ParentInventory next = parent.toBuilder().removeEndpoints(0).build();
        assertThat(ParentUsage.read(parent, next, Set.of(LEAF_ENDPOINT), copyStore(PARENT_GROUP)).endpoints().stream())
                .contains(0);
        DomainInventory.Builder withoutSwitch = present.toBuilder();
        removeLeaf(withoutSwitch);
        assertThat(DomainUsage.read(present, withoutSwitch.build(), copyStore("a")))
                .isEqualTo(new InventoryUsage());
    }

    @Test
    void linksOfLostRulesAtAnUnreadSwitchAreInUse() {
        assertLinkIsUsedUntilSwitchesAreRead(1);
    }

    @Test
    void linksOfLostRulesAreInUseWhileNoSwitchIsConnected() {
        assertLinkIsUsedUntilSwitchesAreRead(2);
    }

    @ParameterizedTest
    @CsvSource({"false, a", "false, b", "true, a"})
    void switchOfLostRulesIsInUseUntilAnotherIsRead(boolean hasRegion, String domainId) {
        start(hasRegion);
        putFlow(LEAF_ENDPOINT, REMOTE_ENDPOINT);
        List<Host> hosts = loseDisksAndSwitches(domainId, 2);
        restartGroup(domainId);
        DomainInventory present = getDomainInventory(domainId);
        DomainInventory next = present.toBuilder().removeSwitches(0).build();

        assertThat(DomainUsage.read(present, next, copyStore(domainId)).switches().stream())
                .containsExactly(0, 1);
        assertThat(DomainUsage.read(present, present.toBuilder().clearSwitches().build(), copyStore(domainId)))
                .isEqualTo(new InventoryUsage());
        hosts.get(1).setIsolated(false);
        chain.runForMs(12_000);
        assertThat(DomainUsage.read(present, next, copyStore(domainId)).switches().stream())
                .containsExactly(1);
    }

    @Test
    void domainWithoutPathsUsesNoElementWhileNoSwitchIsConnected() {
        start(false);
        loseDisksAndSwitches("a", 2);
        putFlow(LEAF_ENDPOINT, REMOTE_ENDPOINT);
        restartGroup("a");

        assertThat(DomainUsage.read(getDomainInventory("a"), copyStore("a"))).isEqualTo(new InventoryUsage());
    }

    /** Returns the hosts of the disconnected switches. */
    private List<Host> loseDisksAndSwitches(String domainId, int unreadCount) {
        List<Host> unread = chain.fabric.getDomainSwitches(domainId).stream()
                .limit(unreadCount)
                .map(SwitchNode::getHost)
                .toList();
        unread.forEach(Host::closeConnections);
        unread.forEach(host -> host.setIsolated(true));
        getGroup(domainId).loseDisks(false, SECOND_NS);
        chain.runForMs(12_000);
        return unread;
    }

    private void assertLinkIsUsedUntilSwitchesAreRead(int unreadCount) {
        start(false);
        FlowSpec flow = putFlow(LEAF_ENDPOINT, REMOTE_ENDPOINT);
        List<Host> unread = loseDisksAndSwitches("a", unreadCount);
        DomainInventory present = getDomainInventory("a");
        DomainInventory next = present.toBuilder().clearLinks().build();

        assertThat(chain.isForwarding(flow)).isTrue();
        assertThat(DomainUsage.read(present, next, copyStore("a")).links().stream())
                .containsExactly(0);
        unread.forEach(host -> host.setIsolated(false));
        chain.runForMs(12_000);
        chain.deleteFlow(flow, 6_000);
        assertThat(DomainUsage.read(present, next, copyStore("a"))).isEqualTo(new InventoryUsage());
    }

    /** The flows are put after the first {@code stepCount} steps of the change. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 2"})
    void flowsWaitUntilAllGroupsHaveTheNewAddress(boolean hasRegion, int stepCount) {
        start(hasRegion);
        FlowSpec bystander = putFlow(TWIN_ENDPOINT, REMOTE_ENDPOINT);
        List<String> groupIds = hasRegion ? List.of(PARENT_GROUP, REGION, "a") : List.of(PARENT_GROUP, "a");
        groupIds.subList(0, stepCount).forEach(this::changeLeafAddress);

        List<FlowSpec> flows = putFlowsOfLeaf();

        for (String id : groupIds.subList(stepCount, groupIds.size())) {
            chain.runForMs(8_000);
            assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.REFUSED);
            InventoryUsage usage = id.equals("a")
                    ? DomainUsage.read(getDomainInventory(id), copyStore(id))
                    : ParentUsage.read(getParentInventory(id), copyStore(id));
            assertThat(usage.endpoints().get(0)).as(id).isFalse();
            assertThat(chain.getTrustState("a")).isEqualTo(TrustState.HEALTHY);
            changeLeafAddress(id);
        }
        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.INSTALLED);
        assertInstalled(bystander);
    }

    @Test
    void flowWaitsUntilItsSourceDomainHasLostItsDestination() {
        start(false);
        changeParent(
                PARENT_GROUP,
                parent -> parent.getEndpointsBuilder(parent.getEndpointsCount() - 1)
                        .setDomain(1));
        AccessPort twin = getDomainInventory("a").getEndpoints(2);
        changeDomain("b", domain -> domain.addEndpoints(twin.toBuilder().setSwitchPort(UNUSED_NUMBER)));

        FlowSpec flow = putFlow(LEAF_ENDPOINT, TWIN_ENDPOINT);
        chain.runForMs(8_000);

        assertThat(DomainUsage.read(getDomainInventory("a"), copyStore("a"))).isEqualTo(new InventoryUsage());
        changeDomain("a", domain -> domain.removeEndpoints(2));
        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
    }

    private void changeLeafAddress(String groupId) {
        if (groupId.equals("a")) {
            changeDomain(groupId, domain -> domain.getEndpointsBuilder(0).setIp(NEW_IP));
        } else {
            changeParent(groupId, parent -> parent.getEndpointsBuilder(0).setIp(NEW_IP));
        }
    }

    private void start(boolean hasRegion) {
        chain = new ChainFixture(Conditions.FAST, hasRegion ? Map.of("a", REGION) : Map.of(), "200 a b");
    }

    private FlowSpec putFlow(String source, String destination) {
        return chain.putFlow(chain.createFlow("a", "b").setSource(source).setDestination(destination), 500);
    }

    private List<FlowSpec> putFlowsOfLeaf() {
        return Stream.of(TWIN_ENDPOINT, BORDER_ENDPOINT, REMOTE_ENDPOINT)
                .flatMap(other -> Stream.of(
                        putFlow(LEAF_ENDPOINT, other),
                        putFlow(other, LEAF_ENDPOINT),
                        chain.putFlow(
                                chain.createFlow("a", "b")
                                        .setSource(other)
                                        .setDestination(LEAF_ENDPOINT)
                                        .setBidirectional(true),
                                500)))
                .toList();
    }

    /** Gives the endpoint the number of a new one, or moves it to the first switch of b. It is the last in each inventory. */
    private void moveTwin(boolean isAddedAgain) {
        changeParent(PARENT_GROUP, parent -> {
            EndpointEntry.Builder twin = parent.getEndpointsBuilder(parent.getEndpointsCount() - 1);
            twin.setNumber(isAddedAgain ? UNUSED_NUMBER : twin.getNumber()).setDomain(isAddedAgain ? 0 : 1);
        });
        AccessPort twin = getDomainInventory("a").getEndpoints(2);
        if (isAddedAgain) {
            changeDomain("a", domain -> domain.getEndpointsBuilder(2).setNumber(UNUSED_NUMBER));
        } else {
            changeDomain("a", domain -> domain.removeEndpoints(2));
            changeDomain("b", domain -> domain.addEndpoints(twin.toBuilder().setSwitchPort(UNUSED_NUMBER)));
        }
    }

    private static void removeEndpoints(ParentInventory.Builder parent, Predicate<EndpointEntry> isRemoved) {
        List<EndpointEntry> kept =
                parent.getEndpointsList().stream().filter(isRemoved.negate()).toList();
        parent.clearEndpoints().addAllEndpoints(kept);
    }

    private static void removeLeaf(ParentInventory.Builder parent) {
        removeEndpoints(
                parent, endpoint -> List.of(LEAF_ENDPOINT, TWIN_ENDPOINT).contains(endpoint.getId()));
    }

    private static void removeLeaf(DomainInventory.Builder domain) {
        domain.removeSwitches(0).clearLinks().removeEndpoints(2).removeEndpoints(0);
    }

    private void setSwitchesDown(String domainId, boolean isDown) {
        chain.fabric
                .getDomainSwitches(domainId)
                .forEach(node -> chain.fabric.setSwitchDown(node, isDown, ChainFixture.MS));
    }

    private Group getGroup(String id) {
        return chain.cluster.getGroup(id);
    }

    private StoreContents copyStore(String groupId) {
        return getGroup(groupId).copyStore();
    }

    private ParentInventory getParentInventory(String groupId) {
        return chain.cluster.getParentInventories().get(groupId);
    }

    private DomainInventory getDomainInventory(String domainId) {
        return chain.cluster.getDomainInventory(domainId);
    }

    private void changeParent(String groupId, Consumer<ParentInventory.Builder> edit) {
        chain.cluster.changeParentInventory(groupId, edit);
        restartGroup(groupId);
    }

    private void changeDomain(String domainId, Consumer<DomainInventory.Builder> edit) {
        chain.cluster.changeDomainInventory(domainId, edit);
        restartGroup(domainId);
    }

    private void restartGroup(String id) {
        getGroup(id).injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(10_000);
    }

    private void restoreGroup(String id) {
        getGroup(id).restoreBackup(SECOND_NS);
        chain.runForMs(12_000);
    }

    private void assertInstalled(FlowSpec flow) {
        assertThat(chain.getRecord(flow).getState()).isEqualTo(FlowState.INSTALLED);
        assertThat(chain.isForwarding(flow)).isTrue();
    }

    private void assertDeleted(List<FlowSpec> flows) {
        assertThat(flows).map(flow -> chain.getRecord(flow).getState()).containsOnly(FlowState.DELETED);
        assertThat(chain.getParentMetric("bulkhead_boundary_reserved_kbps")).isZero();
    }

    private void assertRecovered() {
        assertThat(chain.cluster.getOperator().findOverview().getAlarmsList())
                .map(Alarm::getKind)
                .doesNotContain("unknown_flows", "state_recovery");
    }
}
