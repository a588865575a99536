package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.routing.Shortage;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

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

    /** Refused while {@link #MAX_EVICTION_COUNT} entries were out, so they have not had their turn to evict. */
    private final Set<Entry> blockedEntries = new LinkedHashSet<>();

    Preemptions(Plan plan) {
        this.plan = plan;
    }

    /** Returns whether {@code entry} has evicted others, and is queued again. An initial entry had its turn before them. */
    boolean evictFor(Entry entry, boolean isInitial, Shortage shortage) {
        if (refusedEpochs.get(entry.flow.key) == entry.epoch) {
            return false;
        }
        if (!isInitial && evictedKeys.size() >= MAX_EVICTION_COUNT) {
            blockedEntries.add(entry);
            return false;
        }
        refusedEpochs.put(entry.flow.key, entry.epoch);
        if (isInitial) {
            return false;
        }
        List<Entry> candidates = plan.entries.committableSlots.stream()
                .mapToObj(plan.entries::getEntry)
                .filter(other -> Entry.BY_PRIORITY.compare(entry, other) < 0 && crossesShortage(other, shortage))
                .sorted(Entry.BY_URGENCY.reversed())
                .toList();
        int remainingCount = MAX_EVICTION_COUNT - evictedKeys.size();
        long freedKbps = 0;
        for (Entry other : candidates) {
            if (remainingCount <= 0 && freedKbps >= entry.bandwidthKbps) {
                break;
            }
            remainingCount--;
            plan.invalidateEntry(other);
            Entry forward = other.flow.isReverse() && other.opposite != null ? other.opposite : other;
            refusedEpochs.put(forward.flow.key, forward.epoch);
            if (evictedKeys.add(forward.flow.key)) {
                freedKbps += other.bandwidthKbps;
            }
        }
        return !candidates.isEmpty() && preemptingEntries.add(entry);
    }

    private static boolean crossesShortage(Entry entry, Shortage shortage) {
        if (!entry.newPaths.isEmpty() && shortage.findDomain(domain -> domain == entry.flow.source.getDomain()) >= 0) {
            return true;
        }
        for (Route route : entry.newRoutes) {
            // A bidirectional flow may lack capacity in either direction of a link.
            if (shortage.findDomain(domain -> route.findDomainIndex(domain) >= 0) >= 0
                    || Arrays.stream(route.links).anyMatch(link -> shortage.hasLink(link >> 1))) {
                return true;
            }
        }
        return false;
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
