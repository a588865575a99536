package io.bulkhead.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.simulator.TestNetworks.WIDE_KBPS;
import static io.bulkhead.simulator.runtime.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.bulkhead.controller.domain.DomainTable;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.Switch;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.Drain;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.GatewayMessage;
import io.bulkhead.protocol.GetOverview;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationCommand;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.RegionDrain;
import io.bulkhead.protocol.SetQuarantine;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.simulator.OperationsClient.Target;
import io.bulkhead.simulator.cluster.DomainWrapper;
import io.bulkhead.simulator.cluster.Group;
import io.bulkhead.simulator.cluster.ParentMode;
import io.bulkhead.simulator.network.FlowKey;
import io.bulkhead.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Operators' decisions about domain b, the shortest way from a to e, outlast the disks of the groups that apply them. */
class LostDecisionsTest {
    private static final String REGION = "b=middle c=middle d=middle";
    private static final Target SWITCH_IN_B = new Target(Element.Kind.SWITCH, "interior-b1", "b");
    private static final Target DOMAIN_B = new Target(Element.Kind.DOMAIN, "b", null);

    private final Scheduler scheduler = new Scheduler(1, null);
    private int flowCount;

    @ParameterizedTest
    @CsvSource({
        "switch, '', b, false",
        "switch, '', b, true",
        "switch, b=middle c=middle d=middle, b, false",
        "switch, b=middle c=middle d=middle, b middle, false",
        "switch, b=middle c=middle d=middle, b middle, true",
        "domain, b=middle c=middle d=middle, middle, false",
        "domain, b=middle c=middle d=middle, middle, true",
        "domain, b=inner c=inner inner=outer d=outer, inner outer, true",
        "quarantine, b=middle c=middle d=middle, middle, false",
        "quarantine, b=middle c=middle d=middle, middle, true",
        "quarantine, b=inner c=inner inner=outer d=outer, inner outer, true"
    })
    void decisionAndItsReversalSurviveLostDisks(String kind, String regions, String groupIds, boolean hasOldDisks) {
        Simulation simulation = startSimulation(regions);
        for (boolean isExcluded : List.of(true, false)) {
            simulation.cluster().getGroups().forEach(Group::saveBackup);
            setExcluded(simulation, kind, isExcluded);
            loseDisks(simulation, groupIds, hasOldDisks);

            assertThat(isNewFlowRoutedThroughB(simulation)).isEqualTo(!isExcluded);
        }
    }

    @ParameterizedTest
    @CsvSource({"switch, b", "switch, b middle", "domain, middle", "quarantine, middle"})
    void restoredParentKeepsAndAdoptsLaterDecisions(String kind, String groupIds) {
        Simulation simulation = startSimulation(REGION);
        Group parent = simulation.cluster().getGroup(Network.PARENT_GROUP);
        setExcluded(simulation, kind, false);
        parent.saveBackup();
        setExcluded(simulation, kind, true);
        parent.restoreBackup(SECOND_NS);
        scheduler.runFor(10 * SECOND_NS);
        loseDisks(simulation, groupIds, false);

        assertThat(isNewFlowRoutedThroughB(simulation)).isFalse();
    }

    /** Of three parallel links, the fastest fails, and the second is drained. A domain with old disks waits for its parent. */
    @ParameterizedTest
    @CsvSource({"false, 20", "true, 0", "true, 20", "true, 1000"})
    void localRepairWithoutTheParentAvoidsADrainedLink(boolean hasOldDisks, long drainAgeMs) {
        NetworkBuilder builder = new NetworkBuilder();
        List<Switch> switches = builder.addDomain("a", 2);
        List<String> linkIds = Stream.of(100, 200, 300)
                .map(latencyUs -> builder.addLink(switches.get(0), switches.get(1), latencyUs, WIDE_KBPS, List.of()))
                .toList();
        Simulation simulation =
                Simulation.start(scheduler, builder.build(), Map.of(), DomainWrapper.NONE, ParentMode.MODEL);
        FlowSpec flow = TestNetworks.createFlow(1, 100).toBuilder()
                .setDestination(NetworkBuilder.getEndpointId("a", 1))
                .build();
        TestNetworks.installFlow(simulation, flow);
        simulation.cluster().getGroup("a").saveBackup();
        new OperationsClient(simulation).setDrain(new Target(Element.Kind.LINK, linkIds.get(1), "a"), true);
        scheduler.runFor(drainAgeMs * ChainFixture.MS);
        simulation.cluster().getGroup(Network.PARENT_GROUP).injectFault(Group.Fault.KILL, 15 * SECOND_NS, true);
        if (hasOldDisks) {
            loseDisks(simulation, "a", true);
        }

        simulation.fabric().setLinkCut(linkIds.get(0), true, ChainFixture.MS);
        scheduler.runFor(2 * SECOND_NS);

        assertThat(simulation.fabric().walkTables(FlowKey.of(flow), false) == null)
                .isEqualTo(hasOldDisks);
        scheduler.runFor(15 * SECOND_NS);
        assertThat(TestNetworks.getActiveWires(simulation, flow))
                .map(wire -> wire.index() / 2)
                .containsExactly(2);
    }

    /** Release 0.3.0 stored the same drains and quarantines, and no decisions. */
    @ParameterizedTest
    @CsvSource({"switch, b middle", "domain, middle", "quarantine, middle"})
    void decisionOfAnEarlierReleaseSurvivesLostDisks(String kind, String groupIds) {
        Simulation simulation = startSimulation(REGION);
        setExcluded(simulation, kind, true);
        for (Group group : simulation.cluster().getGroups()) {
            group.injectFault(Group.Fault.KILL, (group.getId().equals("b") ? 6 : 1) * SECOND_NS, true);
            group.clearTable(
                    simulation.cluster().getParentInventories().containsKey(group.getId())
                            ? LogBatch.DECISION_TABLE
                            : DomainTable.DOMAIN_TABLE_DECISIONS_VALUE);
        }
        scheduler.runFor(12 * SECOND_NS);
        loseDisks(simulation, groupIds, false);

        assertThat(isNewFlowRoutedThroughB(simulation)).isFalse();
    }

    @Test
    void regionKeepsTheDrainOfALinkThatIsOutOfItsInventory() {
        Simulation simulation = startSimulation(REGION);
        OperationsClient client = new OperationsClient(simulation);
        Target removed = new Target(Element.Kind.LINK, "removed-link", null);
        client.askParent(GatewayMessage.newBuilder()
                .setCommand(OperationCommand.newBuilder()
                        .setSetRegionDrain(RegionDrain.newBuilder()
                                .setRegion("middle")
                                .setChange(OperationsClient.createChange(removed, true)))));
        loseDisks(simulation, "middle", false);

        assertThat(client.sendQuery(OperationQuery.newBuilder().setListDrains(true))
                        .getDrains()
                        .getDrainsList())
                .map(Drain::getElement)
                .containsExactly(removed.toElement());
    }

    @Test
    void overviewShowsEachAcknowledgedDecisionAboutADomainInARegion() {
        Simulation simulation = startSimulation(REGION);
        for (boolean isQuarantined : List.of(true, false, true)) {
            sendQuarantine(simulation, isQuarantined);
            assertThat(getStateOfB(simulation)).isEqualTo(isQuarantined ? TrustState.QUARANTINED : TrustState.HEALTHY);
            scheduler.runFor(2 * SECOND_NS);
        }
        simulation.cluster().getGroup("middle").injectFault(Group.Fault.KILL, 5 * SECOND_NS, true);
        scheduler.runFor(2 * SECOND_NS);

        assertThat(getStateOfB(simulation)).isEqualTo(TrustState.QUARANTINED);
    }

    /** Another onset or element key would replace an acknowledged alarm with a new one. */
    @Test
    void alarmOfAQuarantineSurvivesLostDisks() {
        Simulation simulation = startSimulation(REGION);
        setExcluded(simulation, "quarantine", true);
        List<Alarm> expectedAlarms = listQuarantineAlarms(simulation);

        loseDisks(simulation, "middle", false);

        assertThat(listQuarantineAlarms(simulation)).hasSize(1).isEqualTo(expectedAlarms);
    }

    @Test
    void alarmFollowsTheDecisionsWhileTheRegionIsDown() {
        Simulation simulation = startSimulation(REGION);
        setExcluded(simulation, "quarantine", true);
        List<Alarm> firstAlarms = listQuarantineAlarms(simulation);
        simulation.cluster().getGroup("middle").injectFault(Group.Fault.KILL, 60 * SECOND_NS, true);
        simulation.scheduler().runFor(5 * SECOND_NS);
        assertThat(listQuarantineAlarms(simulation)).isEqualTo(firstAlarms);

        setExcluded(simulation, "quarantine", false);
        assertThat(listQuarantineAlarms(simulation)).isEmpty();

        setExcluded(simulation, "quarantine", true);
        assertThat(listQuarantineAlarms(simulation))
                .map(Alarm::getSubject)
                .containsExactly(firstAlarms.get(0).getSubject());
    }

    /** The element key contains the time of the evidence. */
    @Test
    void evidenceOfAQuarantineKeepsItsTimeAfterLostDisks() {
        Simulation simulation = startSimulation(REGION);
        setExcluded(simulation, "quarantine", true);
        List<Long> expectedKeys = listQuarantineAlarms(simulation).get(0).getElementKeysList();

        loseDisks(simulation, "middle", false);

        assertThat(listQuarantineAlarms(simulation))
                .map(Alarm::getElementKeysList)
                .containsExactly(expectedKeys);
    }

    /** {@link #alarmOfAQuarantineSurvivesLostDisks} is the control, with one request. */
    @Test
    void alarmOfARepeatedQuarantineSurvivesLostDisks() {
        Simulation simulation = startSimulation(REGION);
        setExcluded(simulation, "quarantine", true);
        setExcluded(simulation, "quarantine", true);
        List<Alarm> expectedAlarms = listQuarantineAlarms(simulation);
        checkState(expectedAlarms.size() == 1);

        loseDisks(simulation, "middle", false);

        assertThat(listQuarantineAlarms(simulation))
                .map(Alarm::getElementKeysList)
                .containsExactly(expectedAlarms.get(0).getElementKeysList());
    }

    private List<Alarm> listQuarantineAlarms(Simulation simulation) {
        return sendRequest(simulation, GatewayMessage.newBuilder().setGetOverview(GetOverview.getDefaultInstance()))
                .getOverview()
                .getAlarmsList()
                .stream()
                .filter(alarm -> alarm.getKind().equals("domain_quarantined"))
                .toList();
    }

    private Simulation startSimulation(String regions) {
        return Simulation.start(
                scheduler,
                TestNetworks.createBranches(WIDE_KBPS, WIDE_KBPS),
                Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(regions),
                DomainWrapper.NONE,
                ParentMode.MODEL);
    }

    private void setExcluded(Simulation simulation, String kind, boolean isExcluded) {
        if (kind.equals("quarantine")) {
            sendQuarantine(simulation, isExcluded);
        } else {
            new OperationsClient(simulation).setDrain(kind.equals("switch") ? SWITCH_IN_B : DOMAIN_B, isExcluded);
        }
        scheduler.runFor(2 * SECOND_NS);
    }

    private void sendQuarantine(Simulation simulation, boolean isQuarantined) {
        sendRequest(
                simulation,
                GatewayMessage.newBuilder()
                        .setSetQuarantine(
                                SetQuarantine.newBuilder().setDomain("b").setQuarantined(isQuarantined)));
    }

    private TrustState getStateOfB(Simulation simulation) {
        return sendRequest(simulation, GatewayMessage.newBuilder().setGetOverview(GetOverview.getDefaultInstance()))
                .getOverview()
                .getMembersList()
                .stream()
                .filter(member -> member.getId().equals("b"))
                .findAny()
                .orElseThrow()
                .getStatus()
                .getState();
    }

    private static LeaderMessage sendRequest(Simulation simulation, GatewayMessage.Builder request) {
        return new OperationsClient(simulation).askParent(request);
    }

    private void loseDisks(Simulation simulation, String groupIds, boolean hasOldDisks) {
        Splitter.on(' ')
                .split(groupIds)
                .forEach(id -> simulation.cluster().getGroup(id).loseDisks(hasOldDisks, SECOND_NS));
        scheduler.runFor(10 * SECOND_NS);
    }

    private boolean isNewFlowRoutedThroughB(Simulation simulation) {
        FlowSpec flow = TestNetworks.createFlow(++flowCount, 100);
        simulation.getOperator().putFlow(flow);
        scheduler.runFor(2 * SECOND_NS);
        return TestNetworks.getActiveWires(simulation, flow).stream()
                .anyMatch(wire -> wire.to().getDomain().equals("b"));
    }
}
