package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.CapacityDeficit;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.PathRecord;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives an entry that was planned late the capacity of less urgent ones, as a plan built at once would. Those are planned
 * again after it.
 */
final class Preemptions {
    /**
     * A domain does not name its full links, so every entry through it is a candidate. An evicted entry is missing if the risk
     * fails, so only this many are out at a time, unless they have less bandwidth than the entry that evicts them.
     */
    private static final int MAX_EVICTION_COUNT = 64;

    /** The entries to negotiate again, once the evicted ones have left the overlay. */
    final ArrayDeque<Entry> preemptingEntries = new ArrayDeque<>();

    private final Plan plan;

    /** By flow key: the epoch in which the flow was refused or evicted. It evicts nothing more in that one. */
    private final Long2LongMap refusedEpochs = new Long2LongOpenHashMap();

    private final LongSet evictedKeys = new LongOpenHashSet();
    private final List<Entry> waitingEntries = new ArrayList<>();

    /** Refused while other entries were out, so they have not had their turn to evict. */
    private final Set<Entry> blockedEntries = new LinkedHashSet<>();

    Preemptions(Plan plan) {
        this.plan = plan;
    }

    /** Returns whether {@code entry} has evicted others, and is queued again. An initial entry had its turn before them. */
    boolean evictFor(Entry entry, boolean isInitial, CapacityDeficit shortage) {
        if (refusedEpochs.get(entry.flow.key) == entry.epoch) {
            return false;
        }
        if (!isInitial && evictedKeys.size() >= MAX_EVICTION_COUNT) {
            blockedEntries.add(entry);
            return false;
        }
        if (isInitial) {
            refusedEpochs.put(entry.flow.key, entry.epoch);
            return false;
        }
        List<Entry> candidates = plan.entries.findSlotsAfterRank(plan.entries.committableSlots, entry.rank).stream()
                .mapToObj(plan.entries::getEntry)
                .filter(other -> computeShortageKey(other, shortage) != 0)
                .sorted(Entry.BY_URGENCY.reversed())
                .toList();
        if (candidates.isEmpty() && hasEvicted()) {
            // Its candidates may be out for another flow, and would take the capacity again.
            blockedEntries.add(entry);
            return false;
        }
        refusedEpochs.put(entry.flow.key, entry.epoch);
        // Any leg may be the one on a full link, so each group gives up the flow's bandwidth.
        long freedKbps = 0;
        for (List<Entry> group : groupCandidates(candidates, shortage)) {
            if (evictedKeys.size() >= MAX_EVICTION_COUNT && freedKbps >= entry.bandwidthKbps) {
                break;
            }
            long groupKbps = 0;
            for (int index = 0; index < group.size() && groupKbps < entry.bandwidthKbps; index++) {
                groupKbps += evictEntry(group.get(index), candidates.get(0).rank);
            }
            freedKbps += groupKbps;
        }
        // Other negotiations may take some of the capacity first.
        for (Entry other : candidates) {
            if (evictedKeys.size() < MAX_EVICTION_COUNT) {
                evictEntry(other, candidates.get(0).rank);
            }
        }
        return !candidates.isEmpty() && preemptingEntries.add(entry);
    }

    /** Groups them by their legs and links in {@code shortage}. The widest groups come first, as the likeliest to fill a link. */
    private static List<List<Entry>> groupCandidates(List<Entry> candidates, CapacityDeficit shortage) {
        record Group(List<Entry> entries, long totalKbps) {}
        return candidates.stream()
                .collect(Collectors.groupingBy(
                        entry -> computeShortageKey(entry, shortage), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(entries -> new Group(
                        entries,
                        entries.stream().mapToLong(entry -> entry.bandwidthKbps).sum()))
                .sorted(Comparator.comparingLong(Group::totalKbps).reversed())
                .map(Group::entries)
                .toList();
    }

    /** Returns the bandwidth that it frees. An entry that is more urgent than {@code maxRank} may evict in turn. */
    private long evictEntry(Entry entry, int maxRank) {
        plan.invalidateEntry(entry);
        Entry forward = entry.flow.isReverse() && entry.opposite != null ? entry.opposite : entry;
        if (entry.rank == maxRank) {
            refusedEpochs.put(forward.flow.key, forward.epoch);
        } else {
            refusedEpochs.remove(forward.flow.key);
        }
        return evictedKeys.add(forward.flow.key) ? entry.bandwidthKbps : 0;
    }

    /** Returns a hash of the legs and directed links that {@code entry} has in {@code shortage}, or 0 if it has none. */
    private static long computeShortageKey(Entry entry, CapacityDeficit shortage) {
        long key = 0;
        if (shortage.hasDomain(entry.flow.source.getDomain())) {
            for (PathRecord path : entry.newPaths) {
                key = addToKey(key, path.getFirstLegId());
            }
        }
        for (Route route : entry.newRoutes) {
            for (int hop = 0; hop < route.links.length; hop++) {
                // A bidirectional flow may lack capacity in either direction of a link.
                if (shortage.hasLink(route.links[hop] >> 1)) {
                    key = addToKey(key, route.links[hop]);
                }
                if (shortage.hasDomain(route.domains[hop + 1])) {
                    key = addToKey(key, route.getLegId(hop));
                }
            }
        }
        return key;
    }

    private static long addToKey(long key, long value) {
        return HashCommon.murmurHash3(31 * key + value) | 1;
    }

    /** Returns whether {@code entry} is that of an evicted flow, and waits for {@link #resumeEvicted}. */
    boolean deferIfEvicted(Entry entry) {
        return evictedKeys.contains(entry.flow.key) && waitingEntries.add(entry);
    }

    /** Requires that no preempting entry is queued or being negotiated. */
    void resumeEvicted(Queue<Entry> queue) {
        evictedKeys.clear();
        waitingEntries.stream().sorted(Entry.BY_URGENCY).forEach(queue::add);
        waitingEntries.clear();
        // The others have their turn when the auditor renews their refusals.
        blockedEntries.stream()
                .sorted(Entry.BY_URGENCY)
                .limit(MAX_EVICTION_COUNT)
                .forEach(plan::invalidateEntry);
        blockedEntries.clear();
    }

    boolean hasEvicted() {
        return !evictedKeys.isEmpty();
    }
}
