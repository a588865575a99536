package io.bulkhead.gateway.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.bulkhead.gateway.alarm.AlarmView;
import io.bulkhead.gateway.resource.AuditEntry;
import io.bulkhead.model.EnumNames;
import io.bulkhead.protocol.AlarmEvent;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a destination receives.
 *
 * @param id equal for every delivery of the event, from any gateway
 * @param time RFC 3339
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ExportEvent(
        String id,
        String type,
        String time,
        String gateway,
        @Nullable AlarmView alarm,
        @Nullable AuditEntry audit,
        @Nullable String detail) {
    static ExportEvent forAlarm(String idPrefix, AlarmEvent event, String gateway, AlarmView alarm) {
        boolean isReset = event.getType() == AlarmEvent.Type.RESET;
        return new ExportEvent(
                idPrefix + "-" + event.getTimeMs(),
                "alarm." + EnumNames.formatName(event.getType()),
                formatTime(event.getTimeMs()),
                gateway,
                isReset ? null : alarm,
                null,
                isReset
                        ? "the parent was restored; all earlier alarms have ended, unless they are raised again"
                        : null);
    }

    static ExportEvent forAudit(AuditEntry entry, String gateway) {
        return new ExportEvent(
                "audit-" + entry.sequence() + "-" + entry.timeMs(),
                "audit",
                formatTime(entry.timeMs()),
                gateway,
                null,
                entry,
                null);
    }

    /** The records from {@code firstSequence} up to {@code nextSequence}, which has {@code timeMs}, are not in the log. */
    static ExportEvent forGap(String log, long firstSequence, long nextSequence, long timeMs, String gateway) {
        return new ExportEvent(
                "gap-" + log + "-" + firstSequence + "-" + timeMs,
                "gap",
                formatTime(timeMs),
                gateway,
                null,
                null,
                "the " + log + " log no longer has the sequences " + firstSequence + " to " + (nextSequence - 1));
    }

    private static String formatTime(long timeMs) {
        return Instant.ofEpochMilli(timeMs).toString();
    }
}
