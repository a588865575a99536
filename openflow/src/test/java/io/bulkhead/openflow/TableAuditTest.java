package io.bulkhead.openflow;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.MATCH;
import static io.bulkhead.softswitch.pipeline.Messages.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.openflow.DataPlane.AuditResult;
import io.bulkhead.openflow.session.SwitchDriver;
import io.bulkhead.openflow.wire.EntryWriter;
import io.bulkhead.openflow.wire.Field;
import io.bulkhead.openflow.wire.FlowMods;
import io.bulkhead.softswitch.core.ControllerSession;
import io.bulkhead.softswitch.core.OpenFlowSwitch;
import io.bulkhead.softswitch.pipeline.Messages;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.types.TableId;

/** Changes the tables of a connected switch without its controller. */
class TableAuditTest {
    private static final long CYCLE_MS = 30_000;
    private static final int TRANSIT = 1;

    private final TestDomain domain = new TestDomain();
    private final TestReplica replica = new TestReplica(domain);
    private final DataPlane dataPlane = replica.startTerm(1);

    @BeforeEach
    void installPath() {
        SynchronizationTest.putPathVia(dataPlane, TRANSIT);
        flushChanges();
        replica.takeChanges();
    }

    @Test
    void restoresDeletedIngressEntryAndNamesItsVersion() {
        AuditResult result = breakAndAudit(
                FIRST, FACTORY.buildFlowDelete().setTableId(TableId.of(0)).build());

        assertThat(result.missingVersions().toLongArray()).containsExactly(TRANSIT);
    }

    @Test
    void restoresDeletedSegment() {
        AuditResult result = breakAndAudit(
                TRANSIT, FACTORY.buildFlowDelete().setTableId(TableId.of(2)).build());

        assertThat(result.missingCount()).isPositive();
    }

    @Test
    void restoresDeletedMeters() {
        OFMessage deletion = FACTORY.buildMeterMod()
                .setCommand(OFMeterModCommand.DELETE)
                .setMeterId(0xffffffffL)
                .build();

        assertThat(breakAndAudit(FIRST, deletion).missingCount()).isPositive();
    }

    @Test
    void deletesForeignEntry() {
        AuditResult result =
                breakAndAudit(TRANSIT, FACTORY.buildFlowAdd().setPriority(1000).build());

        assertThat(result).returns(0, AuditResult::missingCount).returns(1, AuditResult::unexpectedCount);
    }

    @Test
    void readsEachIntactSwitchOnceInACycleAndWritesNothing() {
        replica.advanceTime(2 * CYCLE_MS);

        assertThat(replica.audits).hasSize(2 * TestDomain.SWITCH_COUNT).noneMatch(AuditResult::hasDifference);
        assertThat(replica.takeChanges()).isEmpty();
    }

    @Test
    void changesDuringTheReadAreNoDifference() {
        for (int tick = 0; tick < 180; tick++) {
            replica.driver.tick();
            if (tick % 7 == 0) {
                dataPlane.removeIngress(MATCH);
            } else {
                SynchronizationTest.putPathVia(dataPlane, 1 + tick % 2);
            }
            flushChanges();
        }

        assertThat(replica.audits).hasSize(3 * TestDomain.SWITCH_COUNT).noneMatch(AuditResult::hasDifference);
    }

    @Test
    void continuousChangesDelayNoAudit() {
        changeSegmentsFor(60);

        assertThat(replica.audits).hasSize(TestDomain.SWITCH_COUNT);
    }

    @Test
    void largeTablesDelayNoAudit() {
        IntStream.range(0, 70_000).forEach(index -> dataPlane.putSegment(2, 1000 + index, NO_LABEL, 1));
        flushChanges();

        replica.advanceTime(2 * CYCLE_MS);

        assertThat(replica.audits).hasSize(2 * TestDomain.SWITCH_COUNT);
    }

    @Test
    void restoresSegmentWithinOneCycleOfThePreviousAudit() {
        assertThat(isSegmentRestoredWithinOneCycle(0)).isTrue();
    }

    @Test
    void restoresSegmentWithinOneCycleDuringAReroute() {
        assertThat(isSegmentRestoredWithinOneCycle(16)).isTrue();
    }

    /** Deletes the segments of a switch just after its audit. Another's change in the last {@code changeTickCount} ticks of the cycle. */
    private boolean isSegmentRestoredWithinOneCycle(int changeTickCount) {
        // The switches are audited in the order of their numbers.
        for (long timeMs = 0; replica.audits.size() <= TRANSIT; timeMs += SwitchDriver.TICK_INTERVAL_MS) {
            checkState(timeMs < CYCLE_MS);
            replica.advanceTime(SwitchDriver.TICK_INTERVAL_MS);
        }
        OpenFlowSwitch device = domain.switches.get(TRANSIT);
        ControllerSession tool = device.connect(reply -> {});
        device.receiveMessage(tool, Messages.encode(FACTORY.buildHello().build()), 0);
        device.receiveMessage(
                tool,
                Messages.encode(
                        FACTORY.buildFlowDelete().setTableId(TableId.of(2)).build()),
                0);
        checkState(domain.sendFlowPacket().isEmpty());

        replica.advanceTime(CYCLE_MS - changeTickCount * SwitchDriver.TICK_INTERVAL_MS);
        changeSegmentsFor(changeTickCount);
        return !domain.sendFlowPacket().isEmpty();
    }

    @Test
    void burstsOfChangesDelayNoAudit() {
        for (int burst = 0; burst < 5; burst++) {
            changeSegmentsFor(16);
            replica.advanceTime(1000);
        }

        assertThat(replica.audits).hasSizeGreaterThanOrEqualTo(TestDomain.SWITCH_COUNT);
    }

    @Test
    void deletesForeignLabelEntryWhileAnotherSwitchIsOff() {
        replica.driver.closeDataPlane();
        replica.disconnect(2);
        DataPlane successor = replica.driver.openDataPlane();
        SynchronizationTest.putPathVia(successor, TRANSIT);
        successor.start(2, replica);
        replica.advanceTime(5_000);
        OpenFlowSwitch device = domain.switches.get(TRANSIT);
        ControllerSession tool = device.connect(reply -> {});
        device.receiveMessage(tool, Messages.encode(FACTORY.buildHello().build()), 0);
        byte[] entry = new EntryWriter(2, 400, 0)
                .match(Field.ETH_TYPE, 0x8847)
                .match(Field.MPLS_BOS, 0)
                .drop();
        device.receiveMessage(tool, entry, 0);
        assertThat(domain.sendFlowPacket()).isEmpty();

        replica.advanceTime(CYCLE_MS);

        assertThat(domain.sendFlowPacket()).hasSize(1);
        assertThat(replica.audits).anyMatch(AuditResult::hasDifference);
    }

    /** Open vSwitch reports {@code packet_type}, field 44, before the fields of which it is the prerequisite. */
    @Test
    void deletionKeepsOrderOfUnknownFields() {
        String match = "00010014" + "8000580400010800" + "800018040a630909" + "00000000";
        byte[] reply = HexFormat.of().parseHex("00".repeat(16) + "0048" + "00".repeat(46) + match);
        List<byte[]> entries = new ArrayList<>();

        FlowMods.readEntries(reply, entries::add);

        assertThat(HexFormat.of().formatHex(FlowMods.createDeletion(entries.get(0))))
                .endsWith(match);
    }

    private void changeSegmentsFor(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            for (int label = 1000; label < 1200; label++) {
                dataPlane.putSegment(2, label, NO_LABEL, 1 + tick % 2);
            }
            flushChanges();
            replica.advanceTime(500);
        }
    }

    private AuditResult breakAndAudit(int switchNumber, OFMessage change) {
        OpenFlowSwitch device = domain.switches.get(switchNumber);
        ControllerSession tool = device.connect(reply -> {});
        device.receiveMessage(tool, Messages.encode(FACTORY.buildHello().build()), 0);
        device.receiveMessage(tool, Messages.encode(change), 0);
        assertThat(domain.sendFlowPacket()).isEmpty();

        replica.advanceTime(CYCLE_MS);

        assertThat(domain.sendFlowPacket()).hasSize(1);
        assertThat(replica.unavailableReasons).isEmpty();
        List<AuditResult> failed =
                replica.audits.stream().filter(AuditResult::hasDifference).toList();
        assertThat(failed).hasSize(1);
        return failed.get(0);
    }

    private void flushChanges() {
        dataPlane.flush(() -> {});
        domain.runEvents();
    }
}
