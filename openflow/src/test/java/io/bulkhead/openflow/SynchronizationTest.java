package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.STANDARD;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.LAST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.protocol.Connection;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFlowDeleteStrict;
import org.projectfloodlight.openflow.protocol.OFFlowStatsReply;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.OFPortDescStatsReply;
import org.projectfloodlight.openflow.protocol.OFType;
import org.projectfloodlight.openflow.protocol.OFVersion;

/** Checks fencing, resynchronization and the reaction to faulty switches. */
class SynchronizationTest {
    private static final long RATE_KBPS = 1_000_000;

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final List<String> confirmations = new ArrayList<>();

    @Test
    void followerTakesSlaveRoleWithoutFencingLeader() {
        DataPlane dataPlane = replica.startTerm(5);
        TestReplica follower = new TestReplica(domain);
        putPathVia(dataPlane, 1);
        flush(dataPlane, "path");

        assertThat(follower.connections.values())
                .allMatch(connection -> connection.switchSide.getRole() == OFControllerRole.ROLE_SLAVE);
        assertThat(follower.takeChanges()).isEmpty();
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @Test
    void newLeaderWithSameStateWritesNothing() {
        startWithPathVia(replica, 1, 1);
        TestReplica successor = new TestReplica(domain);
        startWithPathVia(successor, 2, 1);
        successor.advanceTime(5000);

        assertThat(successor.readySwitches).hasSize(TestDomain.SWITCH_COUNT);
        assertThat(successor.takeChanges()).isEmpty();
    }

    @Test
    void takeoverMovesFlowWithoutLossAndThenDeletesOldSegments() {
        startWithPathVia(replica, 1, 1);
        List<Integer> oldCounts = domain.getEntryCounts();
        TestReplica successor = new TestReplica(domain);
        domain.setInvariant(() -> assertThat(domain.sendFlowPacket()).hasSize(1));

        successor.connections.get(2).pause();
        startWithPathVia(successor, 2, 2);
        successor.connections.get(2).resume();
        successor.advanceTime(QueueModel.DRAIN_MS + 500);

        assertThat(successor.readySwitches).hasSize(TestDomain.SWITCH_COUNT);
        assertThat(domain.getEntryCounts())
                .containsExactly(oldCounts.get(0), oldCounts.get(1) - 1, oldCounts.get(2) + 1, oldCounts.get(3));
    }

    @Test
    void takeoverDeletesObsoleteFlowWithoutChangingItsMeterOrItsPath() {
        DataPlane dataPlane = replica.startTerm(1);
        dataPlane.putIngress(
                MATCH,
                STANDARD,
                RATE_KBPS,
                new IngressEntry(1, createLegStart(1)),
                new IngressEntry(2, createLegStart(2)));
        flush(dataPlane, "paths");

        TestReplica successor = new TestReplica(domain);
        DataPlane nextDataPlane = successor.driver.openDataPlane();
        nextDataPlane.putHop(FIRST_BOUNDARY, 100, STANDARD, QueueModel.getHopLimit(1, STANDARD), createLegStart(1));
        nextDataPlane.start(2, successor);
        domain.runEvents();

        List<OFMessage> changes = successor.takeChanges();
        assertThat(Iterables.filter(changes, OFMeterMod.class))
                .map(OFMeterMod::getCommand)
                .containsExactly(OFMeterModCommand.ADD, OFMeterModCommand.DELETE);
        assertThat(Iterables.filter(changes, OFFlowDeleteStrict.class))
                .map(OFFlowDeleteStrict::getPriority)
                .hasSize(2)
                .isSorted();
    }

    @Test
    void portThatWasRepairedDuringTheReadIsNotReportedDown() {
        var device = domain.switches.get(FIRST);
        var port = device.getPort(getPortTo(1));
        device.setPortUp(port, false);
        replica.connections.get(FIRST).replyFilter = message -> {
            if (message instanceof OFPortDescStatsReply) {
                device.setPortUp(port, true);
            }
            return message;
        };
        domain.runEvents();
        domain.setInvariant(() -> assertThat(replica.portStates).doesNotContainValue(false));

        replica.startTerm(1);

        assertThat(replica.portStates).containsEntry(List.of(FIRST, getPortTo(1)), true);
    }

    @Test
    void lateEchoReplyConfirmsNoLossOfSignal() {
        replica.startTerm(1);
        var device = domain.switches.get(FIRST);
        var port = device.getPort(getPortTo(1));
        var connection = replica.connections.get(FIRST);
        connection.pause();
        device.setPortUp(port, false);
        replica.advanceTime(2_000);
        connection.replyFilter = message -> {
            device.setPortUp(port, true);
            return message;
        };
        domain.setInvariant(() -> assertThat(replica.portStates).doesNotContainValue(false));

        connection.resume();

        assertThat(replica.portStates).containsEntry(List.of(FIRST, getPortTo(1)), true);
    }

    @Test
    void oldSegmentsStayWhileIngressSwitchIsUnreachable() {
        startWithPathVia(replica, 1, 1);
        TestReplica successor = new TestReplica(domain);
        successor.disconnect(FIRST);
        startWithPathVia(successor, 2, 2);
        successor.advanceTime(10_000);

        assertThat(successor.unavailableReasons).containsOnlyKeys(FIRST);
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @Test
    void deposedLeaderCannotChangeTables() {
        DataPlane staleDataPlane = startWithPathVia(replica, 1, 1);
        startWithPathVia(new TestReplica(domain), 2, 1);

        staleDataPlane.removeIngress(MATCH);
        flush(staleDataPlane, "removal");
        replica.advanceTime(5000);

        assertThat(replica.unavailableReasons.get(FIRST)).contains("ROLE_REQUEST_FAILED/STALE");
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @Test
    void leaderWithoutQuorumWritesNothingToRestartedSwitch() {
        DataPlane dataPlane = startWithPathVia(replica, 1, 1);
        replica.hasQuorum = false;
        restartSwitch(FIRST);
        dataPlane.sendToNeighbour(FIRST_BOUNDARY, new byte[1]);
        replica.advanceTime(5000);

        assertThat(domain.getEntryCounts().get(FIRST)).isZero();
        assertThat(domain.takeOutputs()).isEmpty();
    }

    @Test
    void switchThatRestartsDuringRerouteGetsNewRules() {
        DataPlane dataPlane = startWithPathVia(replica, 1, 1);
        replica.connections.get(FIRST).pause();
        putPathVia(dataPlane, 2);
        dataPlane.removeSegment(1, getSegmentLabel(1));
        flush(dataPlane, "reroute");
        restartSwitch(FIRST);

        assertThat(confirmations).containsExactly("reroute");
        assertThat(replica.unavailableReasons).isEmpty();
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @Test
    void resynchronizationIgnoresUnflushedChanges() {
        DataPlane dataPlane = startWithPathVia(replica, 1, 1);
        dataPlane.removeIngress(MATCH);
        replica.connect(FIRST);

        assertThat(replica.unavailableReasons).isEmpty();
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostBarrierReplyBlocksNoFlush(boolean hasLaterBarrier) {
        DataPlane dataPlane = startWithPathVia(replica, 1, 1);
        List<String> completedFlushes = new ArrayList<>();
        replica.connections.get(FIRST).replyFilter = createReplyDropper(OFType.BARRIER_REPLY);
        dataPlane.removeIngress(MATCH);
        dataPlane.flush(() -> completedFlushes.add("removal"));
        domain.runEvents();
        replica.connections.get(FIRST).replyFilter = UnaryOperator.identity();

        if (hasLaterBarrier) {
            dataPlane.putIngress(MATCH, STANDARD, RATE_KBPS, new IngressEntry(2, createLegStart(1)), null);
            dataPlane.flush(() -> {});
            domain.runEvents();
            assertThat(completedFlushes).containsExactly("removal");
        } else {
            dataPlane.readPortCounters(FIRST, counters -> {});
        }
        replica.advanceTime(5_000);

        assertThat(completedFlushes).containsExactly("removal");
        assertThat(replica.unavailableReasons).isEmpty();
        assertThat(domain.sendFlowPacket()).hasSize(hasLaterBarrier ? 1 : 0);
    }

    @Test
    void lostReplyToATableReadIsRequestedAgain() {
        replica.connections.get(FIRST).replyFilter = message -> message instanceof OFFlowStatsReply
                ? createReplyDropper(OFType.STATS_REPLY).apply(message)
                : message;
        replica.startTerm(1);
        replica.connections.get(FIRST).replyFilter = UnaryOperator.identity();

        replica.advanceTime(5_000);

        assertThat(replica.readySwitches).contains(FIRST);
    }

    /** Replaces each reply of {@code type} by a message that the driver ignores. */
    private static UnaryOperator<OFMessage> createReplyDropper(OFType type) {
        return message -> message.getType() == type
                ? OFFactories.getFactory(OFVersion.OF_13).buildHello().build()
                : message;
    }

    @Test
    void failedReadIsNotEmptyTable() {
        startWithPathVia(replica, 1, 1);
        TestReplica successor = new TestReplica(domain);
        successor.connections.get(FIRST).replyFilter = message -> message instanceof OFFlowStatsReply
                ? Messages.FACTORY
                        .errorMsgs()
                        .buildBadRequestErrorMsg()
                        .setXid(message.getXid())
                        .setCode(OFBadRequestCode.EPERM)
                        .build()
                : message;
        startWithPathVia(successor, 2, 1);

        assertThat(successor.unavailableReasons.get(FIRST)).isEqualTo("failed a read: BAD_REQUEST/EPERM");
        successor.connections.get(FIRST).replyFilter = message -> message;
        successor.advanceTime(1000);
        assertThat(successor.unavailableReasons).isEmpty();
        assertThat(successor.takeChanges()).isEmpty();
    }

    @Test
    void switchThatCannotHoldItsFixedEntriesIsUnavailable() {
        TestReplica leader = new TestReplica(new TestDomain(new SwitchLimits(2, 20, SwitchLimits.UNLIMITED)));

        leader.startTerm(1);

        assertThat(leader.unavailableReasons.get(1)).isEqualTo("rejected a change: FLOW_MOD_FAILED/TABLE_FULL");
        assertThat(leader.readySwitches).isEmpty();
    }

    @Test
    void changesSentWithoutABarrierAreConfirmedByTheNextFlush() {
        DataPlane dataPlane = replica.startTerm(1);
        replica.takeChanges();
        dataPlane.putSegment(1, 100, NO_LABEL, 1);
        dataPlane.sendChanges(1);
        domain.runEvents();
        assertThat(replica.connections.get(1).sentMessages)
                .extracting(OFMessage::getType)
                .containsExactly(OFType.FLOW_MOD);

        replica.connections.get(1).pause();
        flush(dataPlane, "later");
        assertThat(confirmations).isEmpty();

        replica.connections.get(1).resume();
        assertThat(confirmations).containsExactly("later");
    }

    @Test
    void flushesAreConfirmedInOrderAfterBarriers() {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        dataPlane.putSegment(1, 100, NO_LABEL, 1);
        flush(dataPlane, "first");
        dataPlane.putSegment(2, 100, NO_LABEL, 1);
        flush(dataPlane, "second");
        flush(dataPlane, "empty");
        assertThat(confirmations).isEmpty();

        replica.connections.get(1).resume();
        assertThat(confirmations).containsExactly("first", "second", "empty");
    }

    @Test
    void silentSwitchStopsDelayingFlushesAndRecovers() {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        putPathVia(dataPlane, 1);
        flush(dataPlane, "path");
        replica.advanceTime(1000);
        assertThat(replica.unavailableReasons).isEmpty();
        replica.advanceTime(500);
        assertThat(replica.unavailableReasons).containsOnlyKeys(1);
        assertThat(confirmations).containsExactly("path");

        replica.connections.get(1).resume();
        assertThat(replica.unavailableReasons).isEmpty();
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void switchWithASharedDelayHasTheLongTimeout(int changeCount) {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        replica.connections.get(2).pause();
        for (int index = 0; index < changeCount; index++) {
            dataPlane.putSegment(1, 100 + index, NO_LABEL, 1);
        }
        flush(dataPlane, "segments");
        replica.advanceTime(2500);
        assertThat(replica.unavailableReasons).isEmpty();
        replica.advanceTime(1500);
        assertThat(replica.unavailableReasons).containsKey(1);
        assertThat(confirmations).containsExactly("segments");
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 3_000})
    void hungSwitchWithABacklogStopsDelayingFlushes(int changeCount) {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        IntStream.range(0, changeCount).forEach(index -> dataPlane.putSegment(1, 100 + index, NO_LABEL, 1));
        flush(dataPlane, "segments");

        replica.advanceTime(1000);
        assertThat(replica.unavailableReasons).isEmpty();
        replica.advanceTime(500);

        assertThat(replica.unavailableReasons).containsOnlyKeys(1);
        assertThat(confirmations).containsExactly("segments");
    }

    /** The switch applies 500 changes a second. */
    @Test
    void slowSwitchWithABacklogStaysAvailable() {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        IntStream.range(0, 3_000).forEach(index -> dataPlane.putSegment(1, 100 + index, NO_LABEL, 1));
        flush(dataPlane, "segments");

        for (int count = 0; count < 13; count++) {
            replica.advanceTime(500);
            assertThat(replica.unavailableReasons).isEmpty();
            replica.connections.get(1).deliverHeldMessages(250);
        }
        assertThat(confirmations).containsExactly("segments");
    }

    @Test
    void switchThatApplies150ChangesASecondStaysAvailable() {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        IntStream.range(0, 600).forEach(index -> dataPlane.putSegment(1, 100 + index, NO_LABEL, 1));
        flush(dataPlane, "segments");

        for (int count = 0; count < 9; count++) {
            replica.advanceTime(500);
            assertThat(replica.unavailableReasons).isEmpty();
            replica.connections.get(1).deliverHeldMessages(75);
        }
        assertThat(confirmations).containsExactly("segments");
    }

    @Test
    void switchWithoutUnconfirmedChangesHasTheLongTimeout() {
        DataPlane dataPlane = replica.startTerm(1);
        replica.connections.get(1).pause();
        dataPlane.readPortCounters(1, counters -> {});
        flush(dataPlane, "empty");
        replica.advanceTime(2500);
        assertThat(replica.unavailableReasons).isEmpty();
        replica.advanceTime(1500);
        assertThat(replica.unavailableReasons).containsOnlyKeys(1);
    }

    @Test
    void delayCommonToAllSwitchesIsTolerated() {
        replica.startTerm(1);
        replica.connections.values().forEach(TestReplica.Connection::pause);
        replica.advanceTime(25_000);
        assertThat(replica.unavailableReasons).isEmpty();

        replica.advanceTime(10_000);
        assertThat(replica.connections.values()).allMatch(connection -> connection.isClosed);
    }

    @Test
    void sendsOnlyChangesWithBarriersBetweenDependentOnes() {
        DataPlane dataPlane = replica.startTerm(1);
        List<OFMessage> sentMessages = replica.connections.get(FIRST).sentMessages;
        sentMessages.clear();
        putPathVia(dataPlane, 1);
        flush(dataPlane, "path");
        putPathVia(dataPlane, 1);
        flush(dataPlane, "same path");

        assertThat(sentMessages)
                .extracting(OFMessage::getType)
                .containsExactly(OFType.METER_MOD, OFType.BARRIER_REQUEST, OFType.FLOW_MOD, OFType.BARRIER_REQUEST);
    }

    @Test
    void meterIdReusedInOneFlushKeepsItsNewEntry() {
        DataPlane dataPlane = replica.startTerm(1);
        dataPlane.putHop(FIRST_BOUNDARY, 500, STANDARD, QueueModel.getHopLimit(64, STANDARD), createLegStart(1));
        flush(dataPlane, "hop");
        dataPlane.removeHop(FIRST_BOUNDARY, 500);
        putPathVia(dataPlane, 1);
        flush(dataPlane, "path");

        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @Test
    void removalLeavesNoEntryOrMeter() {
        DataPlane dataPlane = replica.startTerm(1);
        List<Integer> idleCounts = domain.getEntryCounts();
        dataPlane.putIngress(
                MATCH,
                STANDARD,
                RATE_KBPS,
                new IngressEntry(1, createLegStart(1)),
                new IngressEntry(2, createLegStart(2)));
        dataPlane.putHop(FIRST_BOUNDARY, 500, STANDARD, QueueModel.getHopLimit(64, STANDARD), createLegStart(1));
        dataPlane.putExitCounter(LAST_BOUNDARY, 500);
        flush(dataPlane, "additions");
        dataPlane.removeIngress(MATCH);
        dataPlane.removeHop(FIRST_BOUNDARY, 500);
        dataPlane.removeExitCounter(LAST_BOUNDARY, 500);
        flush(dataPlane, "removals");

        assertThat(domain.getEntryCounts()).isEqualTo(idleCounts);
        TestReplica successor = new TestReplica(domain);
        successor.startTerm(2);
        assertThat(successor.takeChanges()).isEmpty();
    }

    @Test
    void reportsPortsInitiallyAndOnChange() {
        OpenFlowSwitch device = domain.switches.get(1);
        device.setPortUp(device.getPort(1), false);
        replica.startTerm(1);
        assertThat(replica.portStates).containsEntry(List.of(1, 1), false).containsEntry(List.of(1, 3), true);

        device.setPortUp(device.getPort(1), true);
        domain.runEvents();
        assertThat(replica.portStates).doesNotContainValue(false);
    }

    @Test
    void endOfTermKeepsRulesAndConnectionsAndRunsNoCallback() {
        DataPlane dataPlane = startWithPathVia(replica, 1, 1);
        dataPlane.flush(() -> confirmations.add("late"));
        replica.driver.closeDataPlane();
        dataPlane.removeIngress(MATCH);
        flush(dataPlane, "removal");

        assertThat(confirmations).isEmpty();
        assertThat(replica.connections.get(FIRST).switchSide.getRole()).isEqualTo(OFControllerRole.ROLE_SLAVE);
        assertThat(domain.sendFlowPacket()).hasSize(1);
    }

    @Test
    void unknownDatapathIdIsDisconnected() {
        OpenFlowSwitch stranger = new OpenFlowSwitch(999, SwitchLimits.NONE, (port, frame, nowNs) -> {});
        TestReplica.Connection connection = replica.new Connection(stranger);
        domain.runEvents();

        assertThat(connection.isClosed).isTrue();
        assertThat(replica.driver.getConnectedSwitchCount()).isEqualTo(TestDomain.SWITCH_COUNT);
    }

    @Test
    void corruptedRepliesEndTheSessionWithoutException() {
        startWithPathVia(replica, 1, 1);
        Random random = new Random(1);
        int closedCount = 0;
        for (int term = 2; term < 500; term++) {
            TestReplica leader = new TestReplica(domain);
            leader.connections.get(FIRST).replyCorruption = reply -> {
                if (reply.length > 16 && random.nextInt(3) == 0) {
                    reply[random.nextInt(16, reply.length)] = (byte) random.nextInt(256);
                    return Arrays.copyOf(reply, reply.length - random.nextInt(2) * random.nextInt(12));
                }
                return reply;
            };
            startWithPathVia(leader, term, 1);
            closedCount += leader.connections.get(FIRST).isClosed ? 1 : 0;
            leader.connections.keySet().forEach(leader::disconnect);
        }

        assertThat(closedCount).isPositive();
    }

    private DataPlane startWithPathVia(TestReplica leader, long term, int transitSwitch) {
        DataPlane dataPlane = leader.driver.openDataPlane();
        putPathVia(dataPlane, transitSwitch);
        dataPlane.start(term, leader);
        domain.runEvents();
        return dataPlane;
    }

    private void restartSwitch(int switchNumber) {
        replica.disconnect(switchNumber);
        domain.switches.get(switchNumber).reboot();
        replica.connect(switchNumber);
    }

    private void flush(DataPlane dataPlane, String name) {
        dataPlane.flush(() -> confirmations.add(name));
        domain.runEvents();
    }

    static void putPathVia(DataPlane dataPlane, int transitSwitch) {
        dataPlane.putSegment(transitSwitch, getSegmentLabel(transitSwitch), NO_LABEL, getPortTo(LAST));
        dataPlane.putIngress(
                MATCH, STANDARD, RATE_KBPS, new IngressEntry(transitSwitch, createLegStart(transitSwitch)), null);
    }

    private static LegStart createLegStart(int transitSwitch) {
        return new LegStart(
                NO_LABEL, DESTINATION.getNumber(), getSegmentLabel(transitSwitch), getPortTo(transitSwitch));
    }

    private static int getSegmentLabel(int transitSwitch) {
        return 100 + transitSwitch;
    }
}
