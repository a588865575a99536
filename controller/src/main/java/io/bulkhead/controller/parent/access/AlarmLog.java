package io.bulkhead.controller.parent.access;

import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AlarmEvent;
import io.bulkhead.protocol.AlarmList;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.ExportPage;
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

    /** About 10,000 events, which an export that was interrupted can still read. */
    private static final long MAX_EVENT_BYTES = 2 << 20;

    /** Further flows replace an unacknowledged alarm no sooner, so that a storm raises few. */
    private static final long FLOW_ALARM_INTERVAL_MS = 30_000;

    private record Condition(String kind, String subject) {}

    private final Consumer<Write> writer;
    private final RecordLog events;
    private final NavigableMap<Long, AlarmRecord> alarmsById = new TreeMap<>();
    private final Map<Condition, AlarmRecord> activeAlarms = new LinkedHashMap<>();
    /** The onset that this generation last saw for each active condition. */
    private final Map<Condition, Long> onsetTimesMs = new HashMap<>();

    private long minId;

    AlarmLog(StoreContents contents, Consumer<Write> writer) {
        this.writer = writer;
        events = new RecordLog(AccessTable.ALARM_EVENTS, MAX_EVENT_BYTES, contents, writer);
        AccessTable.ALARMS.getEntries(contents).values().stream()
                .map(bytes -> AccessTable.ALARMS.parseValue(AlarmRecord.parser(), bytes))
                .sorted(Comparator.comparingLong(AlarmRecord::getId))
                .forEachOrdered(this::indexAlarm);
    }

    /**
     * Raises an alarm for each of {@code conditions} that has none. A condition that has spread to other elements, that has
     * outlasted its drain, or that ended and returned between two calls, gets a new alarm: an acknowledgement covers only what the operator saw.
     */
    void raiseAlarms(List<Alarm> conditions, long timeMs) {
        for (Alarm condition : conditions) {
            Condition key = new Condition(condition.getKind(), condition.getSubject());
            AlarmRecord active = activeAlarms.get(key);
            Long previousOnsetMs = onsetTimesMs.put(key, condition.getRaisedAtMs());
            if (active != null) {
                boolean hasReturned = previousOnsetMs != null && previousOnsetMs != condition.getRaisedAtMs();
                boolean isUndrained = active.getDrained() && !condition.getDrained();
                if (!hasReturned && !isUndrained && !hasSpread(active, condition, timeMs)) {
                    updateAlarm(active, condition);
                    continue;
                }
                clearAlarm(active, AlarmEvent.Type.REPLACED, timeMs);
            }
            boolean hasOnsetTime = active == null && condition.getRaisedAtMs() != 0;
            AlarmRecord.Builder alarm = AlarmRecord.newBuilder()
                    .setId(Math.max(minId, alarmsById.isEmpty() ? 1 : alarmsById.lastKey() + 1))
                    .setKind(condition.getKind())
                    .setSubject(condition.getSubject())
                    .setDetail(condition.getDetail())
                    .setElementCount(condition.getElementCount())
                    .addAllElementKeys(condition.getElementKeysList())
                    .setDrained(condition.getDrained())
                    .setRaisedAtMs(hasOnsetTime ? condition.getRaisedAtMs() : timeMs);
            if (condition.hasOnsetSequence()) {
                alarm.setOnsetSequence(condition.getOnsetSequence());
            }
            recordEvent(AlarmEvent.Type.RAISED, alarm.build(), timeMs);
        }
    }

    private static boolean hasSpread(AlarmRecord active, Alarm condition, long timeMs) {
        if (condition.hasOnsetSequence()) {
            return condition.getOnsetSequence() > active.getOnsetSequence()
                    && (active.getAcknowledgedAtMs() != 0 || timeMs - active.getRaisedAtMs() >= FLOW_ALARM_INTERVAL_MS);
        }
        // A record of release 0.3.0 has no keys.
        return condition.getElementCount() > Math.max(1, active.getElementCount())
                || (active.getElementKeysCount() > 0
                        && !active.getElementKeysList().containsAll(condition.getElementKeysList()));
    }

    private void clearAlarm(AlarmRecord alarm, AlarmEvent.Type type, long timeMs) {
        recordEvent(
                type,
                alarm.toBuilder()
                        .setClearedAtMs(Math.max(1, timeMs))
                        .clearElementKeys()
                        .build(),
                timeMs);
    }

    /** Clears each alarm that is not among {@code conditions}, unless only an unreachable child could tell of its end. */
    void clearAlarms(List<Alarm> conditions, long timeMs) {
        Set<Condition> present = new HashSet<>();
        conditions.forEach(condition -> present.add(new Condition(condition.getKind(), condition.getSubject())));
        List<Alarm> absences = conditions.stream()
                .filter(condition -> condition.getKind().equals("domain_unreachable"))
                .toList();
        for (AlarmRecord alarm : List.copyOf(activeAlarms.values())) {
            if (present.contains(getCondition(alarm))) {
                continue;
            }
            onsetTimesMs.remove(getCondition(alarm));
            if (absences.stream().noneMatch(absence -> dependsOnChild(alarm, absence))) {
                activeAlarms.remove(getCondition(alarm));
                clearAlarm(alarm, AlarmEvent.Type.CLEARED, timeMs);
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

    /** Returns whether the condition of {@code alarm} comes from the reports of the child that {@code absence} names. */
    private static boolean dependsOnChild(AlarmRecord alarm, Alarm absence) {
        if (alarm.getSubject().startsWith(absence.getSubject() + "/")) {
            // An operator's release takes effect without the region.
            return !alarm.getKind().equals("domain_quarantined");
        }
        return alarm.getKind().startsWith("link_")
                && !alarm.getKind().equals("link_overcommitted")
                && absence.getUnreportedLinksList().contains(alarm.getSubject());
    }

    /** Tells the exports which alarms a restore has left. {@code sequence} exceeds those of all lost events. */
    void recordRestore(long sequence, long timeMs) {
        events.appendRecord(
                Math.max(sequence, events.getLastSequence() + 1),
                AlarmEvent.newBuilder()
                        .setType(AlarmEvent.Type.RESET)
                        .setTimeMs(timeMs)
                        .build());
        List.copyOf(activeAlarms.values()).forEach(alarm -> recordEvent(AlarmEvent.Type.RAISED, alarm, timeMs));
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
            recordEvent(
                    AlarmEvent.Type.ACKNOWLEDGED,
                    alarm.toBuilder()
                            .setAcknowledgedBy(actor)
                            .setAcknowledgedAtMs(timeMs)
                            .build(),
                    timeMs);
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

    long countUnacknowledgedAlarms() {
        return activeAlarms.values().stream()
                .filter(alarm -> alarm.getAcknowledgedBy().isEmpty() && !alarm.getDrained())
                .count();
    }

    boolean hasActiveAlarm(Alarm condition) {
        return activeAlarms.containsKey(new Condition(condition.getKind(), condition.getSubject()));
    }

    /** Returns conditions that keep the active alarms about flows as they are. */
    List<Alarm> listFlowConditions() {
        return activeAlarms.values().stream()
                .filter(AlarmRecord::hasOnsetSequence)
                .map(alarm -> Alarm.newBuilder()
                        .setKind(alarm.getKind())
                        .setSubject(alarm.getSubject())
                        .setDetail(alarm.getDetail())
                        .setElementCount(alarm.getElementCount())
                        .setOnsetSequence(0)
                        .build())
                .toList();
    }

    ExportPage readExport(long afterSequence) {
        return RecordLog.readForwards(List.of(events), afterSequence);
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
                .setDrained(condition.getDrained())
                .clearElementKeys()
                .addAllElementKeys(condition.getElementKeysList())
                .build();
        if (updated.getElementCount() == active.getElementCount()
                && updated.getDrained() == active.getDrained()
                && updated.getElementKeysList().equals(active.getElementKeysList())) {
            indexAlarm(updated);
        } else {
            storeAlarm(updated);
        }
    }

    private void recordEvent(AlarmEvent.Type type, AlarmRecord alarm, long timeMs) {
        storeAlarm(alarm);
        events.appendRecord(
                events.getLastSequence() + 1,
                AlarmEvent.newBuilder()
                        .setType(type)
                        .setTimeMs(timeMs)
                        .setAlarm(alarm.toBuilder().clearElementKeys())
                        .build());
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
