package io.bulkhead.openflow;

import static io.bulkhead.model.QueueClasses.STANDARD;
import static io.bulkhead.openflow.DataPlane.NO_LABEL;
import static io.bulkhead.openflow.TestDomain.BOUNDARY_SWITCH_PORT;
import static io.bulkhead.openflow.TestDomain.DESTINATION;
import static io.bulkhead.openflow.TestDomain.FIRST;
import static io.bulkhead.openflow.TestDomain.FIRST_BOUNDARY;
import static io.bulkhead.openflow.TestDomain.LAST;
import static io.bulkhead.openflow.TestDomain.getPortTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.DataPlane.LegStart;
import io.bulkhead.openflow.RuleId.HopId;
import io.bulkhead.openflow.RuleId.SegmentId;
import io.bulkhead.openflow.SwitchCapacity.RejectedRule;
import io.bulkhead.openflow.TestFrames.Label;
import io.bulkhead.softswitch.core.SwitchLimits;
import io.bulkhead.softswitch.pipeline.Messages;
import io.bulkhead.softswitch.pipeline.SwitchTables;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.projectfloodlight.openflow.types.TableId;

class TableCapacityTest {
    private static final int MAX_ENTRY_COUNT = 60;
    private static final int MAX_METER_COUNT = 12;

    /** The first switch has seven meters of its own. */
    private static final int FREE_METER_COUNT = MAX_METER_COUNT - 7;

    private final TestDomain domain =
            new TestDomain(new SwitchLimits(MAX_ENTRY_COUNT, MAX_METER_COUNT, SwitchLimits.UNLIMITED));
    private final TestReplica replica = new TestReplica(domain);
    private final DataPlane dataPlane = replica.startTerm(1);

    @AfterEach
    void checkThatSwitchesAreAvailable() {
        assertThat(replica.unavailableReasons).isEmpty();
    }

    @Test
    void reportsDeclaredSizes() {
        assertThat(getCapacity(FIRST).freeMeterCount()).isEqualTo(FREE_METER_COUNT);

        replica.advanceTime(30_000);
        assertThat(getCapacity(FIRST).freeHopCount()).isEqualTo(MAX_ENTRY_COUNT);
    }

    @Test
    void readsMeterRangeOfSwitchThatConnectsDuringTerm() {
        TestReplica successor = new TestReplica(domain);
        successor.disconnect(FIRST);
        successor.startTerm(2);

        successor.connect(FIRST);

        assertThat(successor.capacities).containsEntry(FIRST, getCapacity(FIRST));
    }

    @Test
    void reusesMeterIdsWithinDeclaredRange() {
        for (int label = 100; label < 3000; label++) {
            putHop(label);
            dataPlane.removeHop(FIRST_BOUNDARY, label - FREE_METER_COUNT + 1);
            assertThat(flush(FIRST)).isEmpty();
            assertThat(isForwarded(label)).isTrue();
        }
    }

    @Test
    void rejectsRuleWithoutMeterIdAndInstallsItLater() {
        int excessLabel = 100 + FREE_METER_COUNT;
        for (int label = 100; label < excessLabel; label++) {
            putHop(label);
        }
        flush(FIRST);
        replica.takeChanges();
        putHop(excessLabel);
        assertThat(flush(FIRST)).extracting(RejectedRule::id).containsExactly(new HopId(FIRST_BOUNDARY, excessLabel));
        assertThat(replica.takeChanges()).isEmpty();

        dataPlane.removeHop(FIRST_BOUNDARY, 100);
        flush(FIRST);
        replica.advanceTime(5000);
        assertThat(getCapacity(FIRST).rejectedRules()).isEmpty();
        assertThat(isForwarded(excessLabel)).isTrue();
    }

    @Test
    void tracesRejectionAndMeasuresMemoryThatTablesShare() {
        int excessLabel = fillTables(1);
        dataPlane.putSegment(1, excessLabel, NO_LABEL, 1);
        assertThat(flush(1))
                .containsExactly(
                        new RejectedRule(new SegmentId(excessLabel), "FLOW_MOD_FAILED/TABLE_FULL", true, false));
        assertThat(getCapacity(1).freeSegmentCount()).isZero();

        for (int label = excessLabel - 3; label <= excessLabel; label++) {
            dataPlane.removeSegment(1, label);
        }
        assertThat(flush(1)).isEmpty();
        replica.advanceTime(5000);
        assertThat(getCapacity(1).freeSegmentCount()).isEqualTo(3);
        assertThat(domain.getEntryCounts().get(1)).isEqualTo(MAX_ENTRY_COUNT - 3);
    }

    @Test
    void blocksPortInFullTable() {
        putHop(100);
        fillTables(LAST);
        assertThat(isForwarded(100)).isTrue();

        dataPlane.setPortBlocked(LAST, getPortTo(FIRST), true);

        assertThat(flush(LAST)).isEmpty();
        assertThat(isForwarded(100)).isFalse();
    }

    /** The desired state exceeds the switch's capacity by {@code excessCount} entries, as after an upgrade that added some. */
    @ParameterizedTest
    @CsvSource({"1, 1", "0, 3"})
    void optionalEntriesDisplaceNoSegmentAfterRestart(int switchNumber, int excessCount) throws Exception {
        int excessLabel = fillTables(switchNumber);
        replica.disconnect(switchNumber);
        for (int label = excessLabel; label < excessLabel + excessCount; label++) {
            dataPlane.putSegment(switchNumber, label, NO_LABEL, 1);
        }

        assertThat(reconnectWithEmptyTables(switchNumber))
                .hasSize(excessCount)
                .noneMatch(rule -> rule.id() instanceof SegmentId);
    }

    @Test
    void optionalMetersDisplaceNoHopAfterRestart() throws Exception {
        replica.disconnect(FIRST);
        int endLabel = 100 + FREE_METER_COUNT + 3;
        IntStream.range(100, endLabel).forEach(this::putHop);

        assertThat(reconnectWithEmptyTables(FIRST))
                .extracting(RejectedRule::id)
                .containsExactly(
                        new RuleId.FragmentSampleId(TestDomain.SOURCE.getSwitchPort()),
                        new RuleId.FragmentSampleId(TestDomain.LOCAL_DESTINATION.getSwitchPort()),
                        new RuleId.StrayTokenSampleId());
        assertThat(IntStream.range(100, endLabel)).allMatch(this::isForwarded);
    }

    /** Returns the rules that the switch rejects. */
    private List<RejectedRule> reconnectWithEmptyTables(int switchNumber) throws Exception {
        dataPlane.flush(() -> {});
        SwitchTables tables = domain.switches.get(switchNumber).getTables();
        tables.applyChange(
                Messages.encode(Messages.FACTORY
                        .buildFlowDelete()
                        .setTableId(TableId.ALL)
                        .build()),
                0);
        replica.connect(switchNumber);
        return getCapacity(switchNumber).rejectedRules();
    }

    @Test
    void omitsCountOfMeterWhoseIdWasReusedAfterRequest() {
        putHop(100);
        flush(FIRST);
        assertThat(isForwarded(100)).isTrue();

        dataPlane.requestHopCounters(1, null);
        dataPlane.removeHop(FIRST_BOUNDARY, 100);
        dataPlane.flush(() -> {});
        putHop(101);
        flush(FIRST);

        assertThat(replica.countersByRound.get(1L)).isEmpty();
    }

    /** Returns the first label that does not fit. */
    private int fillTables(int switchNumber) {
        int endLabel = 100 + MAX_ENTRY_COUNT - domain.getEntryCounts().get(switchNumber);
        for (int label = 100; label < endLabel; label++) {
            dataPlane.putSegment(switchNumber, label, NO_LABEL, 1);
        }
        assertThat(flush(switchNumber)).isEmpty();
        return endLabel;
    }

    private void putHop(int label) {
        dataPlane.putHop(
                FIRST_BOUNDARY,
                label,
                STANDARD,
                QueueModel.getHopLimit(1000, STANDARD),
                new LegStart(NO_LABEL, DESTINATION.getNumber(), NO_LABEL, getPortTo(LAST)));
    }

    private boolean isForwarded(int label) {
        return !domain.sendFrame(FIRST, BOUNDARY_SWITCH_PORT, TestFrames.createLabelledFrame(new Label(label, 0, 64)))
                .isEmpty();
    }

    /** Returns the switch's rejected rules as of the flush's confirmation. */
    private List<RejectedRule> flush(int switchNumber) {
        List<SwitchCapacity> capacities = new ArrayList<>();
        dataPlane.flush(() -> capacities.add(getCapacity(switchNumber)));
        domain.runEvents();
        return capacities.get(0).rejectedRules();
    }

    private SwitchCapacity getCapacity(int switchNumber) {
        return replica.capacities.getOrDefault(switchNumber, SwitchCapacity.UNLIMITED);
    }
}
