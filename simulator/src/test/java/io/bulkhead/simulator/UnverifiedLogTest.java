package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.SwitchNode;
import io.bulkhead.simulator.runtime.Conditions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No intact child has accepted the top group's log, so only a late switch can show that it is old. A list of switches like
 * "a0 b1" names the first switch of domain a and the second of domain b.
 */
class UnverifiedLogTest {
    private ChainFixture chain = createChain(false);

    @ParameterizedTest
    @CsvSource({
        "false, a, a0, ''",
        "false, d, a0, ''",
        "false, d, a0 a1, ''",
        "false, d, a0 b0 c0, c0",
        "false, d, a0 b0 c0, b0",
        "false, d, a0 b0 c0, a0",
        "true, a, '', ''",
        "true, a, a0 b0 c0 d0, ''",
        "true, b, c0 c1 d0 d1, ''",
        "true, d, a0, ''",
        "true, d, a0 b0 c0 c1, a0"
    })
    void laterFlowStaysWhenItsSwitchesReconnect(
            boolean hasRegions, String destinationId, String isolatedSwitches, String earlySwitches) {
        chain = createChain(hasRegions);
        FlowSpec flow = loseFlow(true, destinationId, isolatedSwitches);

        listSwitches(earlySwitches).forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(10_000);
        reconnectSwitches();

        assertThat(chain.isForwarding(flow)).isTrue();
        assertThat(listAlarmKinds()).contains("unknown_flows");
    }

    /** The new flows take the lost flow's key and version, and one of them its port. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void newFlowsDoNotHideTheLoss(boolean hasRegions, boolean hasOldDisks) {
        chain = createChain(hasRegions);
        FlowSpec flow = loseFlow(hasOldDisks, "d", "a0 b0 d1");
        chain.putFlow(chain.createFlow("c", "d"), 1_000);
        chain.putFlow(chain.createFlow("b", "c"), 1_000);

        listSwitches("a0 b0").forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(10_000);
        reconnectSwitches();

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    @Test
    void newFlowsDisplaceNoFlowOfLateSwitches() {
        chain = createChain(true);
        FlowSpec flow = loseFlow(true, "d", "a0 a1 b0 c0 d1");
        chain.putFlow(chain.createFlow("c", "d"), 1_000);
        chain.putFlow(chain.createFlow("b", "c"), 1_000);
        chain.putFlow(chain.createFlow("d", "d"), 1_000);

        listSwitches("b0 c0").forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(10_000);
        reconnectSwitches();

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    @Test
    void newFlowTakesNoLostLabelAfterEmptyDisks() {
        chain = createChain(true);
        FlowSpec flow = loseFlow(false, "d", "a0 a1 b0 c0 d0 d1");
        chain.putFlow(chain.createFlow("b", "c"), 1_000);

        listSwitches("a0 b0 c0").forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(10_000);
        reconnectSwitches();

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    /** The new flow from b to c uses the port at which the lost route enters east, and east reads that route first. */
    @Test
    void lostHopAtAPortOfANewFlowStaysAfterEmptyDisks() {
        chain = createChain(true);
        FlowSpec flow = loseFlow(false, "d", "a0 b1 c1 d0 d1");
        chain.putFlow(chain.createFlow("c", "d"), 1_000);
        chain.putFlow(chain.createFlow("b", "c"), 1_000);
        chain.putFlow(chain.createFlow("d", "d"), 1_000);

        listSwitches("b1 c1 d0").forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(10_000);
        reconnectSwitches();

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    /** No disk is lost, but a0 stays unread. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchThatNeverConnectedKeepsNoHopOfADeletedFlow(boolean restartsAfterDelete) {
        chain = new ChainFixture(
                Conditions.FAST,
                Map.of(),
                Map.of(),
                ParentMode.MODEL,
                Map.of(),
                fixture ->
                        fixture.fabric.getDomainSwitches("a").get(0).getHost().setIsolated(true),
                "200 a b");
        chain.runForMs(10_000);
        FlowSpec flow =
                chain.putFlow(chain.createFlow("a", "b").setSource(NetworkBuilder.getEndpointId("a", 1)), 2_000);
        checkState(chain.isForwarding(flow));
        restartParent();

        chain.cluster.getGroup("b").injectFault(Group.Fault.KILL, 20 * SECOND_NS, true);
        chain.deleteFlow(flow, 5_000);
        if (restartsAfterDelete) {
            restartParent();
        }
        chain.runForMs(30_000);

        assertThat(chain.cluster
                        .getGroup("b")
                        .collectMetrics()
                        .get("bulkhead_domain_hops")
                        .longValue())
                .isZero();
    }

    @Test
    void laterFlowOfADomainStaysAcrossFailovers() {
        assertThat(isFlowForwardingAfterFailovers()).isTrue();
    }

    @Test
    void laterFlowOfARegionStaysAcrossFailovers() {
        chain = createChain(true);

        assertThat(isFlowForwardingAfterFailovers()).isTrue();
    }

    /** Each return to the old disks starts at another label, and some start just above the flow's. */
    @Test
    void laterFlowStaysAcrossFailoversAfterRepeatedReturnsToOldDisks() {
        chain.runForMs(5_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        putAndDeleteFlow();
        returnToOldDisks();
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 2_000);
        listSwitches("a0").get(0).getHost().setIsolated(true);

        for (int index = 0; index < 40; index++) {
            returnToOldDisks();
            putAndDeleteFlow();
            checkState(chain.isForwarding(flow));
            restartParent();

            assertThat(chain.isForwarding(flow)).as("attempt " + index).isTrue();
        }
    }

    private void putAndDeleteFlow() {
        chain.deleteFlow(chain.putFlow(chain.createFlow("d", "c"), 2_000), 3_000);
    }

    private void returnToOldDisks() {
        chain.cluster.getGroups().forEach(group -> group.loseDisks(true, SECOND_NS));
        chain.runForMs(15_000);
    }

    private boolean isFlowForwardingAfterFailovers() {
        FlowSpec flow = loseFlow(true, "d", "a0");
        restartParent();
        reconnectSwitches();
        restartParent();
        return chain.isForwarding(flow);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void restoreKeepsTheLaterFlowUntilItIsDiscarded(boolean hasRegions, boolean hasOldDisks) {
        chain = createChain(hasRegions);
        FlowSpec flow = loseFlow(hasOldDisks, "a", "a0");
        reconnectSwitches();

        getParent().saveBackup();
        getParent().restoreBackup(SECOND_NS);
        chain.runForMs(20_000);
        assertThat(chain.isForwarding(flow)).isTrue();
        new OrphanClient(chain).discardAllOrphans();
        chain.runForMs(2_000);

        assertThat(chain.isForwarding(flow)).isFalse();
        assertServing();
    }

    /** A restarted switch confirms no log, so every child has lost state although every disk is intact. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerLossWithALateSwitchBlocksNoChild(boolean hasRegions) {
        chain = createChain(hasRegions);
        FlowSpec kept = chain.putFlow(chain.createFlow("a", "d"), 2_000);
        FlowSpec deleted = chain.putFlow(chain.createFlow("a", "c"), 2_000);
        SwitchNode late = listSwitches("a0").get(0);
        late.getHost().setIsolated(true);
        List<SwitchNode> restarted = chain.fabric.getSwitches().stream()
                .filter(node -> !node.equals(late))
                .toList();

        restarted.forEach(node -> chain.fabric.setSwitchDown(node, true, ChainFixture.MS));
        chain.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 2 * SECOND_NS, true));
        chain.runForMs(1_000);
        restarted.forEach(node -> chain.fabric.setSwitchDown(node, false, ChainFixture.MS));
        chain.runForMs(15_000);
        chain.deleteFlow(deleted, 5_000);
        assertThat(chain.isForwarding(chain.putFlow(chain.createFlow("b", "d"), 2_000)))
                .isTrue();
        reconnectSwitches();

        assertThat(chain.isForwarding(kept)).isTrue();
        assertThat(chain.isForwarding(deleted)).isFalse();
        assertServing();
    }

    /** The restored log lacks the flow, so its entry shows no further loss. */
    @Test
    void flowThatARestoreDiscardedBlocksNoChildAfterAPowerLoss() {
        chain.runForMs(5_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        checkState(chain.isForwarding(chain.putFlow(chain.createFlow("a", "a"), 2_000)));
        SwitchNode late = listSwitches("a0").get(0);
        late.getHost().setIsolated(true);
        chain.cluster.getGroups().forEach(group -> group.restoreBackup(SECOND_NS));
        chain.runForMs(20_000);
        List<SwitchNode> restarted = chain.fabric.getSwitches().stream()
                .filter(node -> !node.equals(late))
                .toList();

        restarted.forEach(node -> chain.fabric.setSwitchDown(node, true, ChainFixture.MS));
        chain.cluster.getGroups().forEach(group -> group.injectFault(Group.Fault.KILL, 2 * SECOND_NS, true));
        chain.runForMs(1_000);
        restarted.forEach(node -> chain.fabric.setSwitchDown(node, false, ChainFixture.MS));
        chain.runForMs(15_000);
        reconnectSwitches();

        assertServing();
    }

    /** The new flow starts at a1, and would share the route of the flow from a0. */
    @Test
    void newFlowAfterARestoreFailsNoRouteOfALateSwitch() {
        String secondSource = NetworkBuilder.getEndpointId("a", 1);
        FlowSpec kept = chain.putFlow(chain.createFlow("a", "b"), 5_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        chain.putFlow(chain.createFlow("a", "b").setSource(secondSource), 2_000);
        chain.startTraffic(kept);
        listSwitches("a0").get(0).getHost().setIsolated(true);
        chain.cluster.getGroups().forEach(group -> group.restoreBackup(SECOND_NS));
        chain.runForMs(20_000);
        checkState(chain.isForwarding(kept) && chain.getParentMetric("bulkhead_failed_routes_total") == 0);

        chain.putFlow(chain.createFlow("a", "b").setSource(secondSource), 5_000);

        assertThat(chain.getParentMetric("bulkhead_failed_routes_total")).isZero();
    }

    /** The flow is a lie, or a switch's leftover. Either way an intact child outweighs it, also a late one. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 20", "true, 1", "true, 20"})
    void unknownFlowBlocksNoChildOfAnIntactParent(boolean hasRegions, int othersAbsenceS) {
        chain = createChain(hasRegions);
        Ingress unknownFlow = Ingress.newBuilder()
                .setFlowKey(1L << 62)
                .setSpec(chain.createFlow("a", "a"))
                .build();
        chain.liar.getScript("a").helloFilter = message -> {
            ChildMessage.Builder forged = message.toBuilder();
            Hello.Builder hello = forged.getHelloBuilder().setHasLostState(true).addAdoptedFlows(unknownFlow);
            hello.getReportBuilder().addIngressesBuilder().setFlowKey(unknownFlow.getFlowKey());
            if (hello.hasSurvey()) {
                hello.getSurveyBuilder().addFlowsBuilder().setRequest(unknownFlow);
            }
            return forged.build();
        };

        for (Group group : chain.cluster.getGroups()) {
            boolean isEarly = List.of("a", "west", Network.PARENT_GROUP).contains(group.getId());
            group.injectFault(Group.Fault.KILL, (isEarly ? 1 : othersAbsenceS) * SECOND_NS, true);
        }
        chain.runForMs(40_000);

        assertServing();
    }

    /** Returns a flow from domain a that forwards, and that no group's log contains. */
    private FlowSpec loseFlow(boolean hasOldDisks, String destinationId, String isolatedSwitches) {
        chain.runForMs(5_000);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", destinationId), 2_000);
        checkState(chain.isForwarding(flow));

        listSwitches(isolatedSwitches).forEach(node -> node.getHost().setIsolated(true));
        chain.cluster.getGroups().forEach(group -> group.loseDisks(hasOldDisks, SECOND_NS));
        chain.runForMs(15_000);
        return flow;
    }

    private void assertServing() {
        assertThat(chain.isForwarding(chain.putFlow(chain.createFlow("a", "d"), 2_000)))
                .isTrue();
        assertThat(listAlarmKinds()).doesNotContain("parent_state_lost");
    }

    private List<SwitchNode> listSwitches(String names) {
        return List.of(names.split(" ", -1)).stream()
                .filter(name -> !name.isEmpty())
                .map(name ->
                        chain.fabric.getDomainSwitches(name.substring(0, 1)).get(name.charAt(1) - '0'))
                .toList();
    }

    private void reconnectSwitches() {
        chain.fabric.getSwitches().forEach(node -> node.getHost().setIsolated(false));
        chain.runForMs(15_000);
    }

    private void restartParent() {
        getParent().injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(8_000);
    }

    private Group getParent() {
        return chain.cluster.getGroup(Network.PARENT_GROUP);
    }

    private List<String> listAlarmKinds() {
        return Objects.requireNonNull(chain.cluster.getOperator().findOverview()).getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }

    private static ChainFixture createChain(boolean hasRegions) {
        return new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "d", "east") : Map.of(),
                "200 a b c d");
    }
}
