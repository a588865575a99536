package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries of each flow, over all plans, and the flows whose entries may be wrong or missing. */
final class EntryIndex {
    private final Long2ObjectMap<Entry> firstEntries = new Long2ObjectOpenHashMap<>();
    private final List<Flow> changedFlows = new ArrayList<>();
    private final Long2ObjectLinkedOpenHashMap<Flow> unplannedFlows = new Long2ObjectLinkedOpenHashMap<>();

    /** By domain: the entries that it is a participant of. */
    private final Int2IntOpenHashMap reportedCounts = new Int2IntOpenHashMap();

    /** For the entry of a diversity group's member: the other members' paths when it was added. */
    private final Map<Entry, List<Path>> groupPathsByEntry = new HashMap<>();

    /** The inverse of {@link #groupPathsByEntry}, which finds the entries that avoid a flow that has left its group. */
    private final SetMultimap<Flow, Entry> entriesByAvoidedFlow = LinkedHashMultimap.create();

    /** Returns whether one of {@code participants} has fewer than {@code maxCount} entries, over all plans. */
    boolean hasRoom(Overlay overlay, long participants, long maxCount) {
        for (long remaining = participants; remaining != 0; remaining &= remaining - 1) {
            if (reportedCounts.get(overlay.getFirstParticipantDomain(remaining)) < maxCount) {
                return true;
            }
        }
        return false;
    }

    private void chargeParticipants(Entry entry, int change) {
        for (long remaining = entry.participants; remaining != 0; remaining &= remaining - 1) {
            reportedCounts.addTo(entry.plan.overlay.getFirstParticipantDomain(remaining), change);
        }
    }

    void addEntry(Entry entry) {
        chargeParticipants(entry, 1);
        entry.next = firstEntries.put(entry.flow.key, entry);
        if (entry.flow.getGroup() != null && !entry.flow.isReverse()) {
            List<Path> groupPaths = listGroupPaths(entry.flow);
            groupPathsByEntry.put(entry, groupPaths);
            groupPaths.forEach(path -> entriesByAvoidedFlow.put(path.flow, entry));
        }
    }

    private static List<Flow> listOtherMembers(Flow flow) {
        DiversityGroup group = flow.getGroup();
        return group == null
                ? List.of()
                : group.getMembers().stream().filter(member -> member != flow).toList();
    }

    private static List<Path> listGroupPaths(Flow flow) {
        return listOtherMembers(flow).stream()
                .flatMap(member -> member.getPaths().stream())
                .toList();
    }

    void removeEntry(Entry entry) {
        chargeParticipants(entry, -1);
        List<Path> groupPaths = groupPathsByEntry.remove(entry);
        if (groupPaths != null) {
            groupPaths.forEach(path -> entriesByAvoidedFlow.remove(path.flow, entry));
        }
        Entry previous = Objects.requireNonNull(firstEntries.get(entry.flow.key));
        if (previous != entry) {
            while (previous.next != entry) {
                previous = Objects.requireNonNull(previous.next);
            }
            previous.next = entry.next;
        } else if (entry.next == null) {
            firstEntries.remove(entry.flow.key);
        } else {
            firstEntries.put(entry.flow.key, entry.next);
        }
        unplannedFlows.put(entry.flow.key, entry.flow);
    }

    @Nullable
    Entry findEntry(Flow flow, Plan plan) {
        Entry entry = firstEntries.get(flow.key);
        while (entry != null && entry.plan != plan) {
            entry = entry.next;
        }
        return entry;
    }

    void onFlowChanged(Flow flow) {
        changedFlows.add(flow);
    }

    /** Must run between any change of a flow and an activation. */
    void invalidateChangedFlows() {
        for (Flow flow : changedFlows) {
            for (Entry entry = firstEntries.get(flow.key); entry != null; entry = entry.next) {
                if (entry.isLive() && !entry.isCurrent()) {
                    entry.plan.invalidateEntry(entry);
                }
            }
            unplannedFlows.put(flow.key, flow);
            if (!groupPathsByEntry.isEmpty()) {
                invalidatePlaceholders(flow);
            }
        }
        changedFlows.clear();
    }

    /** A member's placeholder or refusal is valid only for the paths that the other members had. */
    private void invalidatePlaceholders(Flow changedFlow) {
        entriesByAvoidedFlow.get(changedFlow).forEach(this::invalidateIfGroupChanged);
        for (Flow member : listOtherMembers(changedFlow)) {
            for (Entry entry = firstEntries.get(member.key); entry != null; entry = entry.next) {
                invalidateIfGroupChanged(entry);
            }
        }
    }

    private void invalidateIfGroupChanged(Entry entry) {
        List<Path> groupPaths = groupPathsByEntry.get(entry);
        if (entry.isLive() && groupPaths != null && !groupPaths.equals(listGroupPaths(entry.flow))) {
            entry.plan.invalidateEntry(entry);
        }
    }

    Collection<Flow> getUnplannedFlows() {
        return unplannedFlows.values();
    }

    /** Returns a flow that may lack an entry in some plan, or null. */
    @Nullable
    Flow pollUnplannedFlow() {
        return unplannedFlows.isEmpty() ? null : unplannedFlows.removeFirst();
    }
}
