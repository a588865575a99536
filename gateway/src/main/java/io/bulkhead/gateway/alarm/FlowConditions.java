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
import java.util.HashMap;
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

    /** The health has been unknown since the mirror's copy, so the flow may be in either condition. */
    private static final String UNDETERMINED = "undetermined";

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

    private final Map<String, Group> groupsById = new HashMap<>();
    private boolean isCopying = true;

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
        String id = flow.getSpec().getId();
        Group previousGroup = groupsById.get(id);
        Group group = findGroup(previous, previousGroup, flow);
        if (Objects.equals(previousGroup, group)) {
            return;
        }
        if (previousGroup != null) {
            groupsById.remove(id);
            getOnsets(previousGroup).remove(id);
        }
        if (group != null) {
            groupsById.put(id, group);
            getOnsets(group).put(id, new Onset(flow.getSequence(), System.nanoTime()));
        }
    }

    @Override
    public void onFlowsChanged(List<FlowRecord> flows) {
        isCopying &= !mirror.hasReached(0);
    }

    @Override
    public void onCleared() {
        onsetsByGroup.clear();
        groupsById.clear();
        isCopying = true;
    }

    public List<Alarm> listConditions() {
        long nowNs = System.nanoTime();
        List<Alarm> conditions = new ArrayList<>();
        onsetsByGroup.forEach((group, onsets) -> {
            if (onsets.isEmpty()) {
                return;
            }
            if (group.kind().equals(UNDETERMINED)) {
                Stream.of(DOWN, UNPROTECTED)
                        .filter(kind ->
                                findIds(new Group(kind, group.subject())).isEmpty())
                        .forEach(kind -> conditions.add(Alarm.newBuilder()
                                .setKind(kind)
                                .setSubject(group.subject())
                                .setDetail(describeFlows(group, onsets.keySet()))
                                .setOnsetSequence(0)
                                .build()));
            } else {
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
        return findIds(new Group(alarm.getKind(), alarm.getSubject())).stream()
                .map(id -> new AlarmView.Element(id, describeFlow(Objects.requireNonNull(mirror.findFlow(id)))));
    }

    private Map<String, Onset> getOnsets(Group group) {
        return onsetsByGroup.computeIfAbsent(group, unused -> new LinkedHashMap<>());
    }

    private Set<String> findIds(Group group) {
        return onsetsByGroup.getOrDefault(group, Map.of()).keySet();
    }

    private @Nullable Group findGroup(@Nullable FlowRecord previous, @Nullable Group previousGroup, FlowRecord flow) {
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
        // Neither an unknown health nor a put in progress ends a condition.
        if (level != FlowHealth.Level.DEGRADED
                && previous != null
                && previousGroup != null
                && !hasNewPath(previous, flow)) {
            return new Group(previousGroup.kind(), flow);
        }
        if (FlowHealths.isUnprotected(flow)) {
            return new Group(UNPROTECTED, flow);
        }
        return isCopying && level == FlowHealth.Level.UNKNOWN ? new Group(UNDETERMINED, flow) : null;
    }

    private static boolean hasNewPath(FlowRecord previous, FlowRecord flow) {
        return !listPathVersions(previous).containsAll(listPathVersions(flow));
    }

    private static List<Long> listPathVersions(FlowRecord flow) {
        return FlowMirror.listParts(flow).stream()
                .flatMap(part -> Stream.concat(part.getPathsList().stream(), part.getReverse().getPathsList().stream()))
                .map(path -> path.getVersion())
                .toList();
    }

    /** Names the latest flows, which are the reason if the alarm replaces an earlier one. */
    private static String describeFlows(Group group, Set<String> ids) {
        int omittedCount = Math.max(0, ids.size() - NAMED_FLOW_COUNT);
        return (ids.size() == 1 ? "1 flow is " : ids.size() + " flows are ")
                + switch (group.kind()) {
                    case DOWN -> "down: ";
                    case UNPROTECTED -> "without a working second path: ";
                    default -> "of unknown health: ";
                }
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
