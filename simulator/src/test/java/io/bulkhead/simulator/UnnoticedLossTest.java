package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.Network;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.ChildMessage;
import io.bulkhead.protocol.Hello;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.StaleWelcome;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.runtime.Conditions;
import io.bulkhead.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The top group has lost state, and some of its children cannot tell. It must still remove nothing. */
class UnnoticedLossTest {
    private final ChainFixture fixture = new ChainFixture("200 a b c d");
    private final Group parent = fixture.cluster.getGroup(Network.PARENT_GROUP);

    @ParameterizedTest
    @CsvSource({"a, false", "a, true", "b, false", "d, true"})
    void childThatLostStateTooKeepsItsRules(String childId, boolean hasOldDisks) {
        fixture.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 2_000);

        fixture.cluster.getGroup(childId).loseDisks(hasOldDisks, SECOND_NS);
        parent.loseDisks(hasOldDisks, 3 * SECOND_NS);
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    @Test
    void flowsStayWhenEveryGroupLosesItsDisks() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 2_000);

        fixture.cluster.getGroups().forEach(group -> group.loseDisks(false, SECOND_NS));
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(Objects.requireNonNull(fixture.cluster.getOperator().findOverview())
                        .getAlarmsList())
                .map(Alarm::getKind)
                .contains("unknown_flows");
    }

    @Test
    void discardRemovesTheRulesOfAnEarlierDeployment() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 2_000);
        fixture.cluster.getGroups().forEach(group -> group.loseDisks(false, SECOND_NS));
        fixture.runForMs(15_000);

        new OrphanClient(fixture).discardAllOrphans();
        fixture.runForMs(2_000);

        assertThat(fixture.isForwarding(flow)).isFalse();
        assertThat(fixture.isForwarding(fixture.putFlow(fixture.createFlow("a", "d"), 2_000)))
                .isTrue();
    }

    /** The domain or its switches return after a new flow has been put at the same endpoint. */
    @ParameterizedTest
    @CsvSource({
        "false, a, false",
        "false, a, true",
        "false, b, true",
        "true, a, false",
        "true, a, true",
        "true, c, false",
        "true, c, true"
    })
    void newFlowRemovesNoRuleOfALateDomain(boolean hasRegions, String lateId, boolean areSwitchesLate) {
        ChainFixture chain = createChain(hasRegions);
        FlowSpec flow = chain.putFlow(chain.createFlow("a", "d"), 2_000);
        List<Host> lateHosts = chain.fabric.getSwitches().stream()
                .filter(node -> areSwitchesLate && node.getDomain().equals(lateId))
                .map(node -> node.getHost())
                .toList();

        lateHosts.forEach(host -> host.setIsolated(true));
        Group late = chain.cluster.getGroup(lateId);
        chain.cluster
                .getGroups()
                .forEach(group -> group.loseDisks(false, (group == late && !areSwitchesLate ? 30 : 1) * SECOND_NS));
        chain.runForMs(20_000);
        chain.putFlow(chain.createFlow("a", "a"), 5_000);
        chain.cluster.getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(4_000);
        lateHosts.forEach(host -> host.setIsolated(false));
        chain.runForMs(20_000);

        assertThat(chain.isForwarding(flow)).isTrue();
    }

    @Test
    void deleteOfANewFlowRemovesNoRuleOfALateSwitch() {
        assertThat(isOldFlowForwardingAfterNewFlow(true)).isTrue();
    }

    @Test
    void newFlowRemovesNoRuleOfALateSwitch() {
        assertThat(isOldFlowForwardingAfterNewFlow(false)).isTrue();
    }

    /** Every group loses its disks, and the old flow's source switch reconnects after a new flow is put at the same endpoint. */
    private boolean isOldFlowForwardingAfterNewFlow(boolean deletesNewFlow) {
        FlowSpec oldFlow = fixture.putFlow(fixture.createFlow("a", "a"), 2_000);
        Host sourceSwitch = fixture.fabric.getDomainSwitches("a").get(0).getHost();
        sourceSwitch.setIsolated(true);
        fixture.cluster.getGroups().forEach(group -> group.loseDisks(false, SECOND_NS));
        fixture.runForMs(20_000);
        FlowSpec newFlow = fixture.putFlow(fixture.createFlow("a", "a"), 5_000);
        if (deletesNewFlow) {
            fixture.deleteFlow(newFlow, 5_000);
        }
        checkState(fixture.isForwarding(oldFlow));

        sourceSwitch.setIsolated(false);
        fixture.runForMs(20_000);
        return fixture.isForwarding(oldFlow);
    }

    @Test
    void falseFlowInTheFirstHelloDoesNotBlockTheRegion() {
        assertThat(isNewDeploymentForwarding(true)).isTrue();
    }

    @Test
    void honestFirstHelloDoesNotBlockTheRegion() {
        assertThat(isNewDeploymentForwarding(false)).isTrue();
    }

    /** Starts every group with empty disks on switches without flows, and puts a flow that does not cross domain a. */
    private static boolean isNewDeploymentForwarding(boolean listsFalseFlow) {
        ChainFixture chain = createChain(true);
        Ingress falseFlow = Ingress.newBuilder()
                .setFlowKey(1L << 62)
                .setSpec(chain.createFlow("a", "a"))
                .build();
        if (listsFalseFlow) {
            chain.liar.getScript("a").helloFilter = message -> {
                ChildMessage.Builder forged = message.toBuilder();
                Hello.Builder hello = forged.getHelloBuilder().addAdoptedFlows(falseFlow);
                hello.getReportBuilder().addIngressesBuilder().setFlowKey(falseFlow.getFlowKey());
                if (hello.hasSurvey()) {
                    hello.getSurveyBuilder().addFlowsBuilder().setRequest(falseFlow);
                }
                return forged.build();
            };
        }
        chain.cluster.getGroups().forEach(group -> group.loseDisks(false, SECOND_NS));
        chain.runForMs(15_000);

        FlowSpec flow = chain.putFlow(chain.createFlow("b", "c"), 30_000);
        return chain.isForwarding(flow);
    }

    /** The region's first Hello lists everything as unread, and its old disks have a flow and hops that were removed since. */
    @ParameterizedTest
    @CsvSource({"west, false", "west, true", "east, false", "east, true"})
    void regionWithLostDisksDoesNotWaitUnderAnIntactParent(String regionId, boolean hasOldDisks) {
        ChainFixture chain = createChain(true);
        Group top = chain.cluster.getGroup(Network.PARENT_GROUP);
        Group region = chain.cluster.getGroup(regionId);
        chain.cluster
                .getGroups()
                .forEach(group -> group.loseDisks(false, (group == top || group == region ? 1 : 15) * SECOND_NS));
        chain.runForMs(25_000);
        FlowSpec deleted = chain.putFlow(chain.createFlow("a", "d"), 2_000);
        FlowSpec kept = chain.putFlow(chain.createFlow("b", "c"), 2_000);
        region.saveBackup();
        chain.deleteFlow(deleted, 10_000);

        region.loseDisks(hasOldDisks, SECOND_NS);
        top.injectFault(Group.Fault.KILL, SECOND_NS, true);
        chain.runForMs(15_000);

        assertThat(chain.isForwarding(kept)).isTrue();
        assertThat(chain.isForwarding(chain.putFlow(chain.createFlow("a", "d"), 2_000)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterFlowsStayWhenEveryGroupHasOldDisks(boolean hasRegions) {
        ChainFixture chain = createChain(hasRegions);
        chain.cluster.getGroups().forEach(Group::saveBackup);
        List<FlowSpec> flows = List.of(
                chain.putFlow(chain.createFlow("a", "d"), 2_000), chain.putFlow(chain.createFlow("c", "c"), 2_000));

        chain.cluster.getGroups().forEach(group -> group.loseDisks(true, SECOND_NS));
        chain.runForMs(15_000);

        assertThat(flows).allMatch(chain::isForwarding);
        assertThat(Objects.requireNonNull(chain.cluster.getOperator().findOverview())
                        .getAlarmsList())
                .map(Alarm::getKind)
                .contains("unknown_flows");
    }

    /** The domain has issued the only later version. */
    @Test
    void laterLocalFlowStaysWhenEveryGroupHasOldDisks() {
        fixture.cluster.getGroups().forEach(Group::saveBackup);
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "a"), 2_000);
        checkState(fixture.isForwarding(flow));

        fixture.cluster.getGroups().forEach(group -> group.loseDisks(true, SECOND_NS));
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
    }

    private static ChainFixture createChain(boolean hasRegions) {
        return new ChainFixture(
                Conditions.FAST,
                hasRegions ? Map.of("a", "west", "b", "west", "c", "east", "d", "east") : Map.of(),
                "200 a b c d");
    }

    @Test
    void transitDomainsKeepTheHopsOfALostCommit() {
        fixture.liar.getScript("b").commandFilter = commands -> {
            if (commands.getHopsCount() > 0) {
                parent.saveBackup();
            }
            return commands;
        };
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "d"), 0);
        fixture.measureMsUntil(() -> fixture.isForwarding(flow));

        parent.loseDisks(true, SECOND_NS);
        fixture.runForMs(15_000);

        assertThat(fixture.isForwarding(flow)).isTrue();
        assertThat(Objects.requireNonNull(fixture.cluster.getOperator().findOverview())
                        .getAlarmsList())
                .map(Alarm::getKind)
                .contains("parent_state_lost");
    }

    @Test
    void falseRejectionDoesNotKeepAnotherDomainFromRecovering() {
        FlowSpec flow = fixture.putFlow(fixture.createFlow("a", "b"), 2_000);
        fixture.liar.getScript("d").helloFilter = hello -> ChildMessage.newBuilder()
                .setStaleWelcome(StaleWelcome.getDefaultInstance())
                .build();

        fixture.cluster.getGroup("a").loseDisks(false, SECOND_NS);
        parent.injectFault(Group.Fault.KILL, 3 * SECOND_NS, true);
        fixture.runForMs(8_000);
        fixture.deleteFlow(flow, 2_000);

        assertThat(fixture.getRecord(flow).getState()).isEqualTo(FlowState.DELETED);
    }
}
