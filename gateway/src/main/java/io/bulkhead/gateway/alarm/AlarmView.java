package io.bulkhead.gateway.alarm;

import io.bulkhead.protocol.AlarmRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code Alarm} schema. */
public record AlarmView(
        long id,
        String state,
        Severity severity,
        String kind,
        String subject,
        String detail,
        boolean drained,
        long raisedAtMs,
        @Nullable String acknowledgedBy,
        @Nullable Long acknowledgedAtMs,
        @Nullable Long clearedAtMs,
        int elementCount,
        List<Element> elements) {
    public record Element(String id, String detail) {}

    public static AlarmView create(AlarmRecord alarm, List<Element> elements) {
        boolean isAcknowledged = !alarm.getAcknowledgedBy().isEmpty();
        boolean isCleared = alarm.getClearedAtMs() != 0;
        String activeState = isAcknowledged ? "acknowledged" : "raised";
        return new AlarmView(
                alarm.getId(),
                isCleared ? "cleared" : activeState,
                Severity.forAlarm(alarm),
                alarm.getKind(),
                alarm.getSubject(),
                alarm.getDetail(),
                alarm.getDrained(),
                alarm.getRaisedAtMs(),
                isAcknowledged ? alarm.getAcknowledgedBy() : null,
                isAcknowledged ? alarm.getAcknowledgedAtMs() : null,
                isCleared ? alarm.getClearedAtMs() : null,
                Math.max(1, alarm.getElementCount()),
                elements);
    }
}
