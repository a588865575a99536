package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.routing.RepairRanks;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plan's entries by slot, with all that an activation reads of them in flat arrays. Following the objects of 40,000 flows
 * would take longer than the rest of the reroute.
 */
final class EntryTable {
    static final int NO_ROUTE = -1;

    /** An entry has at most this many broken paths, and as many new ones. */
    static final int PATH_COUNT = 2;

    final BitSet liveSlots = new BitSet();

    /** The ready entries that have new paths. */
    final BitSet committableSlots = new BitSet();

    /** The ready entries for which {@link Entry#isPlaceholder} holds. */
    final BitSet placeholderSlots = new BitSet();

    /** The ready entries that have a refusal. */
    final BitSet refusedSlots = new BitSet();

    /** Those of {@link #refusedSlots} that lack capacity. */
    final BitSet capacityLimitedSlots = new BitSet();

    final BitSet staleSlots = new BitSet();

    /** The live entries, by {@link Entry#rank}. */
    final List<BitSet> slotsByRank =
            Stream.generate(BitSet::new).limit(RepairRanks.COUNT).toList();

    // By slot.
    final IntArrayList bandwidthsKbps = new IntArrayList();
    final IntArrayList sourceDomains = new IntArrayList();

    // By PATH_COUNT * slot + the path's index. Routes are indexes of the lists below.
    final IntArrayList brokenRoutes = new IntArrayList();
    final IntArrayList newRoutes = new IntArrayList();
    final LongArrayList newFirstLegIds = new LongArrayList();

    /** The {@link Overlay#findParticipants} of each broken path; all bits if there is no such path. */
    final LongArrayList pathParticipants = new LongArrayList();

    // By route index.
    final List<Route> routes = new ArrayList<>();
    final IntArrayList labels = new IntArrayList();
    final LongArrayList routeParticipants = new LongArrayList();

    /** By route index, and one more: where the route's links start in {@link #links}. */
    final IntArrayList firstLinks = IntArrayList.of(0);

    final IntArrayList links = new IntArrayList();

    /** Parallel to {@link #links}: the leg in the domain that the link enters. */
    final LongArrayList legIds = new LongArrayList();

    private final List<@Nullable Entry> entries = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private final Int2IntOpenHashMap routeIndexesByLabel = new Int2IntOpenHashMap();

    EntryTable() {
        routeIndexesByLabel.defaultReturnValue(NO_ROUTE);
    }

    Entry addEntry(Plan plan, Flow flow, List<Path> brokenPaths) {
        if (freeSlots.isEmpty()) {
            freeSlots.add(entries.size());
            entries.add(null);
            bandwidthsKbps.add(0);
            sourceDomains.add(0);
            for (int index = 0; index < PATH_COUNT; index++) {
                brokenRoutes.add(NO_ROUTE);
                newRoutes.add(NO_ROUTE);
                newFirstLegIds.add(0);
                pathParticipants.add(0);
            }
        }
        Entry entry = new Entry(plan, freeSlots.popInt(), flow, brokenPaths);
        entries.set(entry.slot, entry);
        liveSlots.set(entry.slot);
        slotsByRank.get(entry.rank).set(entry.slot);
        bandwidthsKbps.set(entry.slot, entry.bandwidthKbps);
        sourceDomains.set(entry.slot, flow.source.getDomain());
        for (int index = 0; index < PATH_COUNT; index++) {
            Path path = index < brokenPaths.size() ? brokenPaths.get(index) : null;
            brokenRoutes.set(
                    PATH_COUNT * entry.slot + index,
                    path == null || path.route == null ? NO_ROUTE : indexRoute(path.route, plan.overlay));
            pathParticipants.set(
                    PATH_COUNT * entry.slot + index, path == null ? -1L : plan.overlay.findParticipants(path));
        }
        return entry;
    }

    void setNewRoutes(Entry entry) {
        for (int index = 0; index < PATH_COUNT; index++) {
            newFirstLegIds.set(
                    PATH_COUNT * entry.slot + index,
                    index < entry.newPaths.size() ? entry.newPaths.get(index).getFirstLegId() : 0);
            newRoutes.set(
                    PATH_COUNT * entry.slot + index,
                    index < entry.newRoutes.size()
                            ? indexRoute(entry.newRoutes.get(index), entry.plan.overlay)
                            : NO_ROUTE);
        }
    }

    void markReady(Entry entry) {
        entry.state = Entry.State.READY;
        committableSlots.set(entry.slot, !entry.newPaths.isEmpty());
        placeholderSlots.set(entry.slot, entry.isPlaceholder());
        capacityLimitedSlots.set(entry.slot, entry.refusal != null && entry.isCapacityLimited);
        refusedSlots.set(entry.slot, entry.refusal != null);
    }

    void markStale(Entry entry) {
        entry.state = Entry.State.STALE;
        liveSlots.clear(entry.slot);
        committableSlots.clear(entry.slot);
        placeholderSlots.clear(entry.slot);
        capacityLimitedSlots.clear(entry.slot);
        slotsByRank.get(entry.rank).clear(entry.slot);
        staleSlots.set(entry.slot);
        refusedSlots.clear(entry.slot);
    }

    void removeEntry(Entry entry) {
        entry.state = Entry.State.REMOVED;
        entry.newRoutes = List.of();
        setNewRoutes(entry);
        entries.set(entry.slot, null);
        staleSlots.clear(entry.slot);
        freeSlots.add(entry.slot);
    }

    Entry getEntry(int slot) {
        return Objects.requireNonNull(entries.get(slot));
    }

    int getEntryCount() {
        return entries.size() - freeSlots.size();
    }

    /** Routes never leave the table, so a plan that has seen many changes is built again. */
    boolean isMostlyObsolete() {
        return routes.size() > 2 * PATH_COUNT * entries.size();
    }

    int findRouteIndex(int label) {
        return routeIndexesByLabel.get(label);
    }

    int countReadyEntries() {
        BitSet ready = (BitSet) committableSlots.clone();
        ready.or(refusedSlots);
        return ready.cardinality();
    }

    /** Returns the indexes of the routes that have a matching directed link. */
    BitSet findRoutes(IntPredicate matches) {
        return findRoutesByOffset(offset -> matches.test(links.getInt(offset)));
    }

    /** As {@link #findRoutes}, for a predicate on the offsets of {@link #links} and {@link #legIds}. */
    BitSet findRoutesByOffset(IntPredicate matches) {
        BitSet found = new BitSet();
        for (int route = 0; route < routes.size(); route++) {
            for (int offset = firstLinks.getInt(route); offset < firstLinks.getInt(route + 1); offset++) {
                if (matches.test(offset)) {
                    found.set(route);
                }
            }
        }
        return found;
    }

    boolean hasNewRouteIn(int slot, BitSet routeIndexes) {
        int first = newRoutes.getInt(PATH_COUNT * slot);
        int second = newRoutes.getInt(PATH_COUNT * slot + 1);
        return (first != NO_ROUTE && routeIndexes.get(first)) || (second != NO_ROUTE && routeIndexes.get(second));
    }

    boolean hasNewFirstLeg(int slot, LongPredicate matches) {
        return matches.test(newFirstLegIds.getLong(PATH_COUNT * slot))
                || matches.test(newFirstLegIds.getLong(PATH_COUNT * slot + 1));
    }

    /** Returns the live entries of which every broken path has one of {@code failedParticipants}. */
    BitSet findTriggeredSlots(long failedParticipants) {
        BitSet triggered = new BitSet(liveSlots.length());
        long[] participants = pathParticipants.elements();
        for (int slot = liveSlots.nextSetBit(0); slot >= 0; slot = liveSlots.nextSetBit(slot + 1)) {
            if ((participants[PATH_COUNT * slot] & failedParticipants) != 0
                    && (participants[PATH_COUNT * slot + 1] & failedParticipants) != 0) {
                triggered.set(slot);
            }
        }
        return triggered;
    }

    /** Returns the lowest rank among the live {@code slots}, or {@link RepairRanks#COUNT} if there is none. */
    int findMinRank(BitSet slots) {
        int rank = 0;
        while (rank < RepairRanks.COUNT && !slotsByRank.get(rank).intersects(slots)) {
            rank++;
        }
        return rank;
    }

    /** Returns those of {@code slots} that are less urgent than {@code rank}. */
    BitSet findSlotsAfterRank(BitSet slots, int rank) {
        BitSet found = new BitSet();
        slotsByRank.stream().skip(rank + 1L).forEach(found::or);
        found.and(slots);
        return found;
    }

    private int indexRoute(Route route, Overlay overlay) {
        int index = routeIndexesByLabel.get(route.label);
        if (index == NO_ROUTE || routes.get(index) != route) {
            index = routes.size();
            routeIndexesByLabel.put(route.label, index);
            routes.add(route);
            labels.add(route.label);
            routeParticipants.add(overlay.findParticipants(route));
            links.addElements(links.size(), route.links);
            firstLinks.add(links.size());
            for (int hop = 0; hop < route.links.length; hop++) {
                legIds.add(route.getLegId(hop));
            }
        }
        return index;
    }
}
