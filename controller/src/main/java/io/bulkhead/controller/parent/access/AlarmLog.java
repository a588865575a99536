package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AlarmList;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.Outcome;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Turns the controller's present conditions into alarms that are raised, acknowledged and cleared. */
final class AlarmLog {
    static final int MAX_CLEARED_COUNT = 1_000;

    private record Condition(String kind, String subject) {}

    private final Consumer<Write> writer;
    private final NavigableMap<Long, AlarmRecord> alarmsById = new TreeMap<>();
    private final Map<Condition, AlarmRecord> activeAlarms = new LinkedHashMap<>();
    /** The onset that this generation last saw for each active condition. */
    private final Map<Condition, Long> onsetTimesMs = new HashMap<>();

    private long minId;

    AlarmLog(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        AccessTable.ALARMS.getEntries(contents).values().stream()
                .map(bytes -> AccessTable.ALARMS.parseValue(AlarmRecord.parser(), bytes))
                .sorted(Comparator.comparingLong(AlarmRecord::getId))
                .forEachOrdered(this::indexAlarm);
    }

    /**
     * Raises an alarm for each of {@code conditions} that has none. A condition that has spread to other elements, or that
     * ended and returned between two calls, gets a new alarm: an acknowledgement covers only what the operator saw.
     */
    void raiseAlarms(List<Alarm> conditions, long timeMs) {
        for (Alarm condition : conditions) {
            Condition key = new Condition(condition.getKind(), condition.getSubject());
            AlarmRecord active = activeAlarms.get(key);
            Long previousOnsetMs = onsetTimesMs.put(key, condition.getRaisedAtMs());
            if (active != null) {
                boolean hasReturned = previousOnsetMs != null && previousOnsetMs != condition.getRaisedAtMs();
                if (!hasReturned && !hasSpread(active, condition)) {
                    updateAlarm(active, condition);
                    continue;
                }
                clearAlarm(active, timeMs);
            }
            storeAlarm(AlarmRecord.newBuilder()
                    .setId(Math.max(minId, alarmsById.isEmpty() ? 1 : alarmsById.lastKey() + 1))
                    .setKind(condition.getKind())
                    .setSubject(condition.getSubject())
                    .setDetail(condition.getDetail())
                    .setElementCount(condition.getElementCount())
                    .addAllElementKeys(condition.getElementKeysList())
                    .setRaisedAtMs(active == null ? condition.getRaisedAtMs() : timeMs)
                    .build());
        }
    }

    /** A record of release 0.3.0 has no keys. */
    private static boolean hasSpread(AlarmRecord active, Alarm condition) {
        return condition.getElementCount() > Math.max(1, active.getElementCount())
                || (active.getElementKeysCount() > 0
                        && !active.getElementKeysList().containsAll(condition.getElementKeysList()));
    }

    private void clearAlarm(AlarmRecord alarm, long timeMs) {
        storeAlarm(alarm.toBuilder()
                .setClearedAtMs(Math.max(1, timeMs))
                .clearElementKeys()
                .build());
    }

    /** Clears each alarm that is not among {@code conditions}. */
    void clearAlarms(List<Alarm> conditions, long timeMs) {
        Set<Condition> present = new HashSet<>();
        conditions.forEach(condition -> present.add(new Condition(condition.getKind(), condition.getSubject())));
        for (AlarmRecord alarm : List.copyOf(activeAlarms.values())) {
            if (!present.contains(getCondition(alarm))) {
                activeAlarms.remove(getCondition(alarm));
                onsetTimesMs.remove(getCondition(alarm));
                clearAlarm(alarm, timeMs);
            }
        }
        int excessCount = alarmsById.size() - activeAlarms.size() - MAX_CLEARED_COUNT;
        for (var iterator = alarmsById.values().iterator(); excessCount > 0; ) {
            AlarmRecord alarm = iterator.next();
            if (alarm.getClearedAtMs() != 0) {
                iterator.remove();
                writer.accept(AccessTable.ALARMS.createWrite(alarm.getId(), null));
                excessCount--;
            }
        }
    }

    /** The first acknowledgement stands. */
    Outcome acknowledgeAlarm(long id, String actor, long timeMs) {
        AlarmRecord alarm = alarmsById.get(id);
        if (alarm == null) {
            return Outcome.newBuilder()
                    .setCode(Outcome.Code.NOT_FOUND)
                    .setField("id")
                    .setValue(Long.toString(id))
                    .setDetail("no such alarm")
                    .build();
        }
        if (alarm.getAcknowledgedBy().isEmpty()) {
            storeAlarm(alarm.toBuilder()
                    .setAcknowledgedBy(actor)
                    .setAcknowledgedAtMs(timeMs)
                    .build());
        }
        return Outcome.getDefaultInstance();
    }

    /** Gives no later alarm an ID below {@code id}. */
    void skipIds(long id) {
        minId = id;
    }

    boolean hasActiveAlarms() {
        return !activeAlarms.isEmpty();
    }

    /** Returns the alarms, newest first. */
    AlarmList getAlarms() {
        return AlarmList.newBuilder()
                .addAllAlarms(alarmsById.descendingMap().values())
                .build();
    }

    /** A changed detail alone is not logged. */
    private void updateAlarm(AlarmRecord active, Alarm condition) {
        AlarmRecord updated = active.toBuilder()
                .setDetail(condition.getDetail())
                .setElementCount(condition.getElementCount())
                .clearElementKeys()
                .addAllElementKeys(condition.getElementKeysList())
                .build();
        if (updated.getElementCount() == active.getElementCount()
                && updated.getElementKeysList().equals(active.getElementKeysList())) {
            indexAlarm(updated);
        } else {
            storeAlarm(updated);
        }
    }

    private void storeAlarm(AlarmRecord alarm) {
        indexAlarm(alarm);
        writer.accept(AccessTable.ALARMS.createWrite(alarm.getId(), alarm));
    }

    private void indexAlarm(AlarmRecord alarm) {
        alarmsById.put(alarm.getId(), alarm);
        if (alarm.getClearedAtMs() == 0) {
            activeAlarms.put(getCondition(alarm), alarm);
        }
    }

    private static Condition getCondition(AlarmRecord alarm) {
        return new Condition(alarm.getKind(), alarm.getSubject());
    }
}
