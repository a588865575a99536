package io.bulkhead.controller.parent.contingency;

import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.child.Session;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PlanCommand;
import io.bulkhead.protocol.Risk;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The entries for one risk, and their share of the overlay, the routes and the log. */
final class Plan {
    final long id;
    final Overlay overlay;
    final EntryTable entries = new EntryTable();

    private final ParentContext parent;
    private final PlannedCommits commits;
    private final EntryIndex index;
    private final ArrayDeque<Entry> staleEntries = new ArrayDeque<>();
    private final BitSet lostRoutes = new BitSet();
    private final long createdNs;
    private int refusalCursor;
    private boolean isClosed;

    Plan(ParentContext parent, PlannedCommits commits, EntryIndex index, Risk risk, boolean isWhatIf) {
        this.parent = parent;
        this.commits = commits;
        this.index = index;
        id = parent.counters().issueKey();
        createdNs = parent.getTimeNs();
        overlay = new Overlay(parent, id, risk, isWhatIf);
    }

    @Nullable
    Entry findEntry(Flow flow) {
        return index.findEntry(flow, this);
    }

    /** Returns a new entry that needs a negotiation, or null if the plannable {@code flow} needs none. */
    @Nullable
    Entry addEntry(Flow flow) {
        List<Path> paths = flow.getPaths();
        long firstParticipants = overlay.findParticipants(paths.get(0));
        long lastParticipants = paths.size() == 1 ? firstParticipants : overlay.findParticipants(paths.get(1));
        long participants = firstParticipants | lastParticipants;
        // A domain that names its legs as broken in every plan must not multiply the entries.
        if (participants == 0
                || findEntry(flow) != null
                || !(overlay.isWhatIf
                        || index.hasRoom(overlay, participants, RiskRanking.computeEntryBudget(parent)))) {
            return null;
        }
        Entry entry = entries.addEntry(
                this,
                flow,
                firstParticipants != 0 && lastParticipants != 0
                        ? paths
                        : List.of(paths.get(firstParticipants != 0 ? 0 : 1)));
        entry.participants = overlay.isWhatIf ? 0 : participants;
        index.addEntry(entry);
        if (flow.getReverse() != null && !overlay.isWhatIf) {
            entry.opposite = entries.addEntry(
                    this,
                    flow.getReverse(),
                    entry.brokenPaths.stream()
                            .map(path -> Objects.requireNonNull(findReversedPath(path)))
                            .toList());
            entry.opposite.opposite = entry;
            entry.opposite.brokenPaths.forEach(path -> chargeOldPath(path, -1));
        }
        entry.brokenPaths.forEach(path -> chargeOldPath(path, -1));
        return entry;
    }

    /** A what-if has one entry for both directions of a flow. */
    private void chargeOldPath(Path path, long sign) {
        overlay.chargePath(path.direction, path.getRecord(), sign * path.bandwidthKbps);
        Path reversed = overlay.isWhatIf ? findReversedPath(path) : null;
        if (reversed != null) {
            overlay.chargePath(reversed.direction, reversed.getRecord(), sign * reversed.bandwidthKbps);
        }
    }

    private static @Nullable Path findReversedPath(Path path) {
        Flow reverse = path.flow.getReverse();
        return reverse == null ? null : Path.findVersion(reverse.getPaths(), path.version);
    }

    /** Returns the survivor's reverse direction, and the paths that the flow's diversity group has after the failure. */
    RelatedPaths getRelatedPaths(Entry entry) {
        Path survivor = entry.findSurvivor();
        Path reversed = survivor == null ? null : findReversedPath(survivor);
        DiversityGroup group = entry.flow.getGroup();
        List<RelatedPaths.GroupPath> groupPaths = new ArrayList<>();
        for (Flow member : group == null ? List.<Flow>of() : group.getMembers()) {
            if (member != entry.flow) {
                listPathsAfterFailure(member)
                        .forEach(path -> groupPaths.add(new RelatedPaths.GroupPath(
                                member.source.getDomain(), member.source.getNumber(), path)));
            }
        }
        return new RelatedPaths(reversed == null ? List.of() : List.of(reversed.getRecord()), groupPaths);
    }

    private List<PathRecord> listPathsAfterFailure(Flow flow) {
        Entry entry = findEntry(flow);
        List<PathRecord> paths = new ArrayList<>(entry == null ? List.of() : entry.newPaths);
        for (Path path : flow.getPaths()) {
            if (entry == null || (path == entry.findSurvivor() && !entry.movesSurvivor())) {
                paths.add(path.getRecord());
            }
        }
        return paths;
    }

    /** Reserves the paths of a what-if's entry in the overlay. */
    void setWhatIfPaths(Entry entry, List<PathRecord> paths, List<PathRecord> reversePaths) {
        entry.newPaths = paths;
        paths.forEach(path -> overlay.chargePath(entry.flow, path, entry.bandwidthKbps));
        Flow reverse = entry.flow.getReverse();
        if (reverse != null) {
            reversePaths.forEach(path -> overlay.chargePath(reverse, path, entry.bandwidthKbps));
        }
        Path survivor = entry.findSurvivor();
        if (survivor != null && entry.movesSurvivor()) {
            chargeOldPath(survivor, -1);
        }
    }

    /** Installs the agreed paths as dormant routes, and logs them. The forward direction comes first. */
    void setPaths(Entry entry, List<PathRecord> agreedPaths, long nowNs) {
        List<PathRecord> paths = new ArrayList<>(agreedPaths.size());
        List<Route> routes = new ArrayList<>(agreedPaths.size());
        for (PathRecord agreed : agreedPaths) {
            PathRecord.Builder path = agreed.toBuilder()
                    .setVersion(
                            entry.flow.isReverse()
                                    ? Objects.requireNonNull(entry.opposite)
                                            .newPaths
                                            .get(paths.size())
                                            .getVersion()
                                    : parent.counters().issueVersion());
            if (agreed.hasRoute()) {
                Route route = commits.acquireRoute(
                        agreed.getRoute(), QueueClasses.fromPriority(entry.flow.getPriority()), nowNs);
                routes.add(route);
                path.setRoute(route.record);
            }
            paths.add(path.build());
            overlay.chargePath(entry.flow, agreed, entry.bandwidthKbps);
        }
        entry.newPaths = List.copyOf(paths);
        entry.newRoutes = List.copyOf(routes);
        entry.state = Entry.State.VERIFYING;
        entry.plannedNs = nowNs;
        entries.setNewRoutes(entry);
        if (!paths.isEmpty()) {
            parent.batch().put(LogBatch.PLAN_ENTRY_TABLE, entry.getRecordKey(), entry.createRecord());
            overlay.getOutbox(entry.flow.source.getDomain()).addIngresses(entry.createIngress());
        }
    }

    void attachDomains() {
        for (Child child : parent.children().getAll()) {
            if (child.getSession() != null) {
                attachDomain(child.number, child.getSession());
            }
        }
    }

    /** Gives a domain's new session the overlay, and its share of every entry. */
    void attachDomain(int domain, Session session) {
        removeStaleEntries(Integer.MAX_VALUE);
        overlay.attachDomain(domain, session);
        PlanCommand.Builder command = overlay.getOutbox(domain);
        entries.liveSlots.stream().mapToObj(entries::getEntry).forEach(entry -> {
            int source = entry.flow.source.getDomain();
            entry.brokenPaths.forEach(path -> visitLegs(
                    source,
                    path.getRecord(),
                    domain,
                    legId -> command.addLegIds(legId).addLegChangesKbps(-entry.bandwidthKbps)));
            entry.newPaths.forEach(path -> visitLegs(
                    source, path, domain, legId -> command.addLegIds(legId).addLegChangesKbps(entry.bandwidthKbps)));
            if (source == domain && !entry.newPaths.isEmpty()) {
                command.addIngresses(entry.createIngress());
            }
        });
    }

    private void visitLegs(int source, PathRecord path, int domain, LongConsumer visitor) {
        parent.topology().visitLegs(source, path, domain, visitor);
    }

    /** Keeps the entry from firing. Its flow gets another once {@link #removeStaleEntries} has removed it. */
    void invalidateEntry(Entry entry) {
        if (entry.isLive()) {
            entries.markStale(entry);
            staleEntries.add(entry);
            if (entry.opposite != null) {
                invalidateEntry(entry.opposite);
            }
        }
    }

    void invalidateSlots(IntPredicate isInvalid) {
        for (int slot = entries.liveSlots.nextSetBit(0); slot >= 0; slot = entries.liveSlots.nextSetBit(slot + 1)) {
            if (isInvalid.test(slot)) {
                invalidateEntry(entries.getEntry(slot));
            }
        }
    }

    /** Invalidates matching entries, the least urgent first, until they have freed {@code excessKbps}. */
    void freeCapacity(long excessKbps, IntPredicate usesCapacity) {
        long remainingKbps = excessKbps;
        PriorityQueue<Entry> candidates = new PriorityQueue<>(
                Entry.BY_URGENCY.thenComparingInt(entry -> entry.slot).reversed());
        entries.committableSlots.stream().filter(usesCapacity).forEach(slot -> candidates.add(entries.getEntry(slot)));
        while (remainingKbps > 0 && !candidates.isEmpty()) {
            Entry entry = candidates.remove();
            remainingKbps -= entry.isLive() ? entry.bandwidthKbps : 0;
            invalidateEntry(entry);
        }
    }

    /** Invalidates the entries that would use a route which has failed or was removed. */
    void invalidateRoutes(IntList labels) {
        lostRoutes.clear();
        labels.forEach((int label) -> {
            int routeIndex = entries.findRouteIndex(label);
            if (routeIndex != EntryTable.NO_ROUTE) {
                lostRoutes.set(routeIndex);
            }
        });
        invalidateRouteIndexes(lostRoutes);
    }

    void invalidateRouteIndexes(BitSet routeIndexes) {
        if (!routeIndexes.isEmpty()) {
            invalidateSlots(slot -> entries.hasNewRouteIn(slot, routeIndexes));
        }
    }

    /** Returns whether an activation would reject the new routes of {@code entry} for a link or a transit domain. */
    boolean hasUnusableRoute(Entry entry) {
        BitSet domains = findAvoidedDomains();
        for (Route route : entry.newRoutes) {
            for (int hop = 0; hop < route.links.length; hop++) {
                if (!parent.network().isUsable(route.links[hop] >> 1)
                        || (hop > 0 && domains.get(parent.topology().getFromDomain(route.links[hop])))) {
                    return true;
                }
            }
        }
        return false;
    }

    private BitSet findAvoidedDomains() {
        BitSet domains = (BitSet) parent.network()
                .addDrainedDomains(parent.trust().getExcludedDomains())
                .clone();
        parent.trust().getLastResorts().stream()
                .filter(parent.trust()::isSuspect)
                .forEach(domains::set);
        return domains;
    }

    /** Returns the indexes of the routes with a drained or faulty link, or a transit domain that is excluded, drained or suspect. */
    BitSet findAvoidedRoutes() {
        BitSet domains = findAvoidedDomains();
        BitSet links = (BitSet) parent.network().getDrainedLinks().clone();
        links.or(parent.trust().getLinkFaults().getFaultyLinks());
        BitSet routes = links.isEmpty() ? new BitSet() : entries.findRoutes(link -> links.get(link >> 1));
        for (int route = 0; !domains.isEmpty() && route < entries.routes.size(); route++) {
            for (int offset = entries.firstLinks.getInt(route) + 1;
                    offset < entries.firstLinks.getInt(route + 1);
                    offset++) {
                if (domains.get(parent.topology().getFromDomain(entries.links.getInt(offset)))) {
                    routes.set(route);
                }
            }
        }
        return routes;
    }

    /** Examines the next {@code count} refusals in turn, and invalidates those that were planned before {@code minPlannedNs}. */
    void invalidateOldRefusals(int count, long minPlannedNs) {
        for (int examined = 0; examined < count; examined++) {
            int slot = entries.refusedSlots.nextSetBit(refusalCursor);
            refusalCursor = slot + 1;
            if (slot >= 0 && entries.getEntry(slot).plannedNs < minPlannedNs) {
                invalidateEntry(entries.getEntry(slot));
            }
        }
    }

    /** A domain can make routes obsolete at will, so a plan has a minimum lifetime. */
    boolean needsRebuild(long nowNs) {
        return entries.isMostlyObsolete()
                && nowNs - createdNs >= 30 * parent.getSettings().deadlineNs();
    }

    boolean hasStaleEntries() {
        return !staleEntries.isEmpty();
    }

    /** Returns the number that it has removed. */
    int removeStaleEntries(int maxCount) {
        int count = Math.min(maxCount, staleEntries.size());
        for (int removed = 0; removed < count; removed++) {
            removeEntry(staleEntries.remove());
        }
        return count;
    }

    private void removeEntry(Entry entry) {
        if (!isClosed) {
            entry.brokenPaths.forEach(path -> chargeOldPath(path, 1));
            entry.newPaths.forEach(path -> overlay.chargePath(entry.flow, path, -entry.bandwidthKbps));
            overlay.getOutbox(entry.flow.source.getDomain()).addRemovedSlots(entry.slot);
        }
        entry.newRoutes.forEach(commits::releaseRoute);
        if (!entry.newPaths.isEmpty()) {
            parent.batch().delete(LogBatch.PLAN_ENTRY_TABLE, entry.getRecordKey());
        }
        entries.removeEntry(entry);
        if (!entry.flow.isReverse()) {
            index.removeEntry(entry);
        }
    }

    /** Ends the plan in the domains. It is gone once its stale entries are. */
    void close() {
        isClosed = true;
        invalidateSlots(slot -> true);
        parent.children()
                .getAll()
                .forEach(child -> overlay.getOutbox(child.number).setCloses(true));
        overlay.sendCommands();
    }
}
