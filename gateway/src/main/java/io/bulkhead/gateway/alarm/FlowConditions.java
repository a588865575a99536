package io.bulkhead.gateway.alarm;

import io.bulkhead.gateway.parent.FlowHealths;
import io.bulkhead.gateway.parent.FlowMirror;
import io.bulkhead.model.EnumNames;
import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.Alarm;
import io.bulkhead.protocol.AlarmRecord;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The flows that are down or unprotected, as one condition for each kind and priority. Only the event loop uses it. */
public final class FlowConditions implements FlowMirror.Listener {
    public static final String DOWN = "flow_down";
    public static final String UNPROTECTED = "flow_unprotected";

    private static final String SUBJECT_PREFIX = "priority-";

    /** A reroute that ends sooner raises no alarm. */
    private static final long HOLD_OFF_NS = 2_000_000_000L;

    private static final int NAMED_FLOW_COUNT = 5;

    private record Group(String kind, String subject) {
        Group(String kind, FlowRecord flow) {
            this(kind, SUBJECT_PREFIX + flow.getSpec().getPriority());
        }
    }

    private record Onset(long sequence, long timeNs) {}

    private final FlowMirror mirror;

    /** By flow ID, the oldest first. */
    private final Map<Group, Map<String, Onset>> onsetsByGroup = new LinkedHashMap<>();

    public FlowConditions(FlowMirror mirror) {
        this.mirror = mirror;
        mirror.addListener(this);
    }

    /** Returns the priority that the {@code subject} of an alarm about flows names. */
    public static int parsePriority(String subject) {
        return Integer.parseInt(subject.substring(SUBJECT_PREFIX.length()));
    }

    @Override
    public void onFlowReplaced(@Nullable FlowRecord previous, FlowRecord flow) {
        Group previousGroup = previous == null ? null : findGroup(previous);
        Group group = findGroup(flow);
        if (Objects.equals(previousGroup, group)) {
            return;
        }
        String id = flow.getSpec().getId();
        if (previousGroup != null) {
            getOnsets(previousGroup).remove(id);
        }
        if (group != null) {
            getOnsets(group).put(id, new Onset(flow.getSequence(), System.nanoTime()));
        }
    }

    @Override
    public void onCleared() {
        onsetsByGroup.clear();
    }

    public List<Alarm> listConditions() {
        long nowNs = System.nanoTime();
        List<Alarm> conditions = new ArrayList<>();
        onsetsByGroup.forEach((group, onsets) -> {
            if (!onsets.isEmpty()) {
                conditions.add(Alarm.newBuilder()
                        .setKind(group.kind())
                        .setSubject(group.subject())
                        .setDetail(describeFlows(group, onsets.keySet()))
                        .setElementCount(onsets.size())
                        .setOnsetSequence(onsets.values().stream()
                                .takeWhile(onset -> nowNs - onset.timeNs() >= HOLD_OFF_NS)
                                .mapToLong(Onset::sequence)
                                .max()
                                .orElse(0))
                        .build());
            }
        });
        return conditions;
    }

    /** Returns the flows in the condition of {@code alarm}, which is empty unless it is about flows. */
    Stream<AlarmView.Element> streamElements(AlarmRecord alarm) {
        return onsetsByGroup.getOrDefault(new Group(alarm.getKind(), alarm.getSubject()), Map.of()).keySet().stream()
                .map(id -> new AlarmView.Element(id, describeFlow(Objects.requireNonNull(mirror.findFlow(id)))));
    }

    private Map<String, Onset> getOnsets(Group group) {
        return onsetsByGroup.computeIfAbsent(group, unused -> new LinkedHashMap<>());
    }

    private static @Nullable Group findGroup(FlowRecord flow) {
        if (flow.getDeleteRequested() || flow.getState() == FlowState.DELETED) {
            return null;
        }
        FlowHealth.Level level = FlowHealths.computeHealth(flow).getLevel();
        if (level == FlowHealth.Level.OK) {
            return null;
        }
        if (level == FlowHealth.Level.DOWN && !FlowHealths.isAwaitingFirstPath(flow)) {
            return new Group(DOWN, flow);
        }
        return FlowHealths.isUnprotected(flow) ? new Group(UNPROTECTED, flow) : null;
    }

    /** Names the latest flows, which are the reason if the alarm replaces an earlier one. */
    private static String describeFlows(Group group, Set<String> ids) {
        int omittedCount = Math.max(0, ids.size() - NAMED_FLOW_COUNT);
        return (ids.size() == 1 ? "1 flow is " : ids.size() + " flows are ")
                + (group.kind().equals(DOWN) ? "down: " : "without a working second path: ")
                + ids.stream().skip(omittedCount).collect(Collectors.joining(", "))
                + (omittedCount == 0 ? "" : " and " + omittedCount + " more");
    }

    private static String describeFlow(FlowRecord flow) {
        String description = flow.getSpec().getDescription();
        return FlowHealths.findCauseName(FlowHealths.computeHealth(flow))
                + (flow.getState() == FlowState.REFUSED
                        ? ", " + EnumNames.formatName(flow.getRefusal().getReason())
                        : "")
                + (description.isEmpty() ? "" : "; " + description);
    }
}
