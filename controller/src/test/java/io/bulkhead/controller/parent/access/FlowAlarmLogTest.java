package io.bulkhead.controller.parent.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.AuditPage;
import io.bulkhead.protocol.GatewayConditions;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The alarms about flows, from gateways that lag, restart or are absent. */
class FlowAlarmLogTest {
    private final Map<Integer, Long2ObjectMap<ByteString>> tables = new HashMap<>();
    private AlarmLog alarms = loadAlarms();
    private GatewayReports reports = new GatewayReports(List.of());

    @Test
    void furtherFlowsReplaceAnUnacknowledgedAlarmOnlyAfterThirtySeconds() {
        applyReport(1_000, 10, createCondition(5));
        applyReport(30_000, 20, createCondition(15));
        assertThat(listClearTimes()).containsExactly(0L);

        applyReport(31_000, 20, createCondition(15));
        applyReport(99_000, 30, createCondition(15));
        assertThat(listClearTimes()).containsExactly(0L, 31_000L);
    }

    @Test
    void laggingOrRestartedGatewayClearsNoAlarm() {
        applyReport(1_000, 10, createCondition(0));
        assertThat(listClearTimes()).as("in the hold-off time").isEmpty();
        applyReport(2_000, 10, createCondition(5));

        applyReport(3_000, 4);
        applyReport(4_000, 10, createCondition(0));

        assertThat(listClearTimes()).containsExactly(0L);
    }

    @Test
    void newGenerationKeepsTheAlarmUntilAGatewayHasAllFlows() {
        applyReport(1_000, 10, createCondition(5));
        alarms = loadAlarms();
        reports = new GatewayReports(alarms.listFlowConditions());

        applyReport(60_000, 0);
        assertThat(listClearTimes()).containsExactly(0L);

        applyReport(61_000, 10);
        assertThat(listClearTimes()).containsExactly(61_000L);
        assertThat(loadAlarms().readExport(0).getEntriesList())
                .map(AuditPage.Entry::getSequence)
                .containsExactly(1L, 2L);
    }

    private static Alarm createCondition(long onsetSequence) {
        return Alarm.newBuilder()
                .setKind("flow_down")
                .setSubject("priority-7")
                .setOnsetSequence(onsetSequence)
                .build();
    }

    private void applyReport(long timeMs, long sequence, Alarm... conditions) {
        reports.applyReport(GatewayConditions.newBuilder()
                .setSequence(sequence)
                .addAllFlowConditions(List.of(conditions))
                .build());
        List<Alarm> present = reports.listConditions(alarms::hasActiveAlarm);
        alarms.raiseAlarms(present, timeMs);
        alarms.clearAlarms(present, timeMs);
    }

    private List<Long> listClearTimes() {
        return alarms.getAlarms().getAlarmsList().stream()
                .map(AlarmRecord::getClearedAtMs)
                .toList();
    }

    private AlarmLog loadAlarms() {
        return new AlarmLog(
                this::getTable,
                write -> getTable(write.table()).put(write.key(), write.value().toByteString()));
    }

    private Long2ObjectMap<ByteString> getTable(int number) {
        return tables.computeIfAbsent(number, unused -> new Long2ObjectOpenHashMap<>());
    }
}
