package io.bulkhead.controller.parent.contingency;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bulkhead.allocation.RelatedPaths;
import io.bulkhead.allocation.Step;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.DiversityGroup;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.update.PlannedCommits;
import io.bulkhead.model.QueueClasses;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PlannedEntry;
import io.bulkhead.protocol.Risk;
import io.bulkhead.routing.RankedHolds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries for one risk, and their share of the overlay, the routes and the log. */
final class Plan {
    final long id;
    final Overlay overlay;
    final PlanDemands demands;

    /** The entries that have new paths. */
    final RankedHolds<Entry> holds;

    final Set<Entry> entriesWithoutPaths = new ObjectLinkedOpenHashSet<>();
    final Map<Route, BrokenRoute> brokenRoutes = new LinkedHashMap<>();

    /** By domain: the slots of the entries that have a hold there. */
    final BitSet[] slotsByDomain;

    /** The directions of the entries for which {@link Entry#isPlannable} holds. */
    int plannableCount;

    private final ParentContext parent;
    private final PlannedCommits commits;

    /** By domain: the entries of all plans that it is a participant of. */
    private final int[] reportedCounts;

    private final Long2ObjectLinkedOpenHashMap<Entry> entriesByFlow = new Long2ObjectLinkedOpenHashMap<>();
    private final List<@Nullable Entry> entriesBySlot = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private final Multiset<Route> newRoutes = HashMultiset.create();

    /** The last known group of each member that an entry may avoid. A flow that has left its group no longer names it. */
    private final Map<Flow, DiversityGroup> groupsByMember = new HashMap<>();

    /** The flows that may need an entry; null until the domains have named the broken legs. */
    private @Nullable ArrayDeque<Flow> unscannedFlows;

    private final int[] stateCounts = new int[Entry.State.values().length];
    private final long createdNs;
    private boolean isClosed;

    /** A what-if has no {@code exclusions}. */
    Plan(
            ParentContext parent,
            PlannedCommits commits,
            Risk risk,
            @Nullable Exclusions exclusions,
            int[] reportedCounts) {
        this.parent = parent;
        this.commits = commits;
        this.reportedCounts = reportedCounts;
        id = parent.counters().issueKey();
        createdNs = parent.getTimeNs();
        overlay = new Overlay(parent, id, risk, exclusions == null);
        holds = new RankedHolds<>(parent.topology().getDirectedLinkCount());
        slotsByDomain = Stream.generate(BitSet::new)
                .limit(parent.topology().getDomainCount())
                .toArray(BitSet[]::new);
        demands = new PlanDemands(parent, commits, this, exclusions);
        parent.children().getAll().forEach(this::attachDomain);
    }

    /** Gives the child's session, if it has one, the overlay without any new path. */
    void attachDomain(Child child) {
        if (child.getSession() != null) {
            overlay.attachDomain(child.number, child.getSession());
            getEntries()
                    .forEach(entry -> entry.sides.forEach(
                            side -> side.brokenPaths.forEach(path -> overlay.freeLegs(path, child.number))));
        }
    }

    Collection<Entry> getEntries() {
        return entriesByFlow.values();
    }

    Entry getEntry(int slot) {
        return Objects.requireNonNull(entriesBySlot.get(slot));
    }

    int getSlotCount() {
        return entriesBySlot.size();
    }

    /** Counts each direction of a flow. */
    int countEntries(Entry.State state) {
        return stateCounts[state.ordinal()];
    }

    void setState(Entry entry, Entry.State state) {
        stateCounts[entry.state.ordinal()] -= entry.sides.size();
        stateCounts[state.ordinal()] += entry.sides.size();
        entry.state = state;
    }

    boolean isPopulated() {
        return unscannedFlows != null && unscannedFlows.isEmpty();
    }

    /** Examines up to {@code maxCount} flows, once the domains have named the broken legs or missed their deadline. */
    void populate(int maxCount, long nowNs) {
        if (unscannedFlows == null) {
            if (nowNs - createdNs < parent.getSettings().deadlineNs()
                    && !parent.children().getAll().stream().allMatch(child -> overlay.hasAnswered(child.number))) {
                return;
            }
            unscannedFlows = overlay.listCandidateFlows();
        }
        for (int count = 0; count < maxCount && !unscannedFlows.isEmpty(); count++) {
            reviewFlow(unscannedFlows.remove());
        }
    }

    /** Gives {@code flow}, which may have changed, a current entry if the risk would damage it. */
    void reviewFlow(Flow flow) {
        Entry entry = entriesByFlow.get(flow.key);
        if (entry == null || !entry.isCurrent()) {
            if (entry != null) {
                removeEntry(entry);
            }
            if (unscannedFlows != null && !flow.isDeleteRequested()) {
                addEntry(flow);
            }
        }
        DiversityGroup group = flow.getGroup();
        reviewMembers(group == null ? groupsByMember.remove(flow) : groupsByMember.put(flow, group));
        reviewMembers(group);
    }

    /** A member's result is valid only for the paths that the other members had. */
    private void reviewMembers(@Nullable DiversityGroup group) {
        for (Flow member : group == null ? List.<Flow>of() : group.getMembers()) {
            groupsByMember.put(member, group);
            Entry entry = entriesByFlow.get(member.key);
            if (entry != null && entry.demand != null && !entry.demand.relatedPaths.equals(getRelatedPaths(entry))) {
                demands.restartEntry(entry, Entry.NO_DOMAIN);
            }
        }
    }

    private void addEntry(Flow flow) {
        List<Path> brokenPaths = overlay.listBrokenPaths(flow);
        if (brokenPaths.isEmpty()) {
            return;
        }
        Entry entry =
                new Entry(freeSlots.isEmpty() ? entriesBySlot.size() : freeSlots.topInt(), flow, brokenPaths, overlay);
        // A domain that names its legs as broken in every plan must not multiply the entries.
        long budget = RiskRanking.computeEntryBudget(parent);
        if (!overlay.isWhatIf
                && overlay.streamDomains(entry.getParticipants())
                        .allMatch(domain -> reportedCounts[domain] >= budget)) {
            return;
        }
        if (freeSlots.isEmpty()) {
            entriesBySlot.add(entry);
        } else {
            entriesBySlot.set(freeSlots.popInt(), entry);
        }
        entriesByFlow.put(flow.key, entry);
        entriesWithoutPaths.add(entry);
        chargeEntry(entry, 1);
        demands.resumeEntry(entry);
    }

    private void chargeEntry(Entry entry, int sign) {
        stateCounts[Entry.State.IDLE.ordinal()] += sign * entry.sides.size();
        plannableCount += entry.isPlannable ? sign * entry.sides.size() : 0;
        overlay.streamDomains(entry.getParticipants()).forEach(domain -> reportedCounts[domain] += sign);
        for (int index = 0; entry.isPlannable && index < entry.brokenRoutes.length; index++) {
            BrokenRoute broken = brokenRoutes.computeIfAbsent(
                    entry.brokenRoutes[index], route -> new BrokenRoute(route, overlay.findParticipants(route)));
            broken.loadKbps += (long) sign * entry.bandwidthKbps;
            if (broken.loadKbps == 0) {
                brokenRoutes.remove(broken.route);
            }
        }
        if (!isClosed) {
            entry.sides.forEach(side -> side.brokenPaths.forEach(path -> overlay.chargePath(path, -sign)));
        }
    }

    private void removeEntry(Entry entry) {
        if (!isClosed) {
            demands.endDemand(entry);
        }
        clearResult(entry);
        chargeEntry(entry, -1);
        entriesByFlow.remove(entry.flow.key);
        entriesWithoutPaths.remove(entry);
        entriesBySlot.set(entry.slot, null);
        freeSlots.add(entry.slot);
    }

    boolean hasEntry(Entry entry) {
        return entriesBySlot.get(entry.slot) == entry;
    }

    /** Returns the survivor's reverse direction, and the paths that the flow's diversity group has after the failure. */
    RelatedPaths getRelatedPaths(Entry entry) {
        Path reversed = entry.sides.size() == 1 ? null : entry.sides.get(1).findSurvivor();
        DiversityGroup group = entry.flow.getGroup();
        List<RelatedPaths.GroupPath> groupPaths = new ArrayList<>(0);
        for (Flow member : group == null ? List.<Flow>of() : group.getMembers()) {
            for (PathRecord path : member == entry.flow ? List.<PathRecord>of() : listPathsAfterFailure(member)) {
                groupPaths.add(new RelatedPaths.GroupPath(member.source.getDomain(), member.source.getNumber(), path));
            }
        }
        return reversed == null && group == null
                ? RelatedPaths.NONE
                : new RelatedPaths(reversed == null ? List.of() : List.of(reversed.getRecord()), groupPaths);
    }

    private List<PathRecord> listPathsAfterFailure(Flow flow) {
        Entry entry = entriesByFlow.get(flow.key);
        List<PathRecord> paths = new ArrayList<>(entry == null ? List.of() : entry.sides.get(0).newPaths);
        (entry == null ? flow.getPaths() : entry.getKeptPaths(entry.sides.get(0)))
                .forEach(path -> paths.add(path.getRecord()));
        return paths;
    }

    /** Confirms the holds under {@code holdKey}. Unless the plan is a what-if, it installs and logs the paths. */
    void setResult(Entry entry, Step.Agreed agreed, long holdKey, BitSet domains, long nowNs) {
        entry.hasNewPaths = true;
        entry.movesSurvivor = entry.hasSurvivor && !agreed.keepsSurvivor();
        PlannedEntry.Builder[] messages = new PlannedEntry.Builder[slotsByDomain.length];
        for (int domain = domains.nextSetBit(0); domain >= 0; domain = domains.nextSetBit(domain + 1)) {
            slotsByDomain[domain].set(entry.slot);
            messages[domain] = PlannedEntry.newBuilder().setHoldKey(holdKey).setSlot(entry.slot);
        }
        List<Route> routes = new ArrayList<>(2);
        for (Entry.Side side : entry.sides) {
            side.newPaths = side.direction.isReverse() ? agreed.reversePaths() : agreed.newPaths();
            if (!overlay.isWhatIf) {
                installPaths(entry, side, routes, nowNs);
                messages[side.direction.source.getDomain()].addIngresses(entry.createIngress(side));
            }
        }
        for (Route route : routes) {
            for (int hop = 0; hop < route.links.length; hop++) {
                messages[route.domains[hop + 1]].addRouteLabels(route.label).addEntryPorts(route.getPort(hop));
            }
        }
        domains.stream().forEach(domain -> overlay.getOutbox(domain).addEntries(messages[domain]));
        newRoutes.addAll(routes);
        entry.setNewPaths(routes);
        chargeSurvivor(entry, -1);
        holds.add(entry);
        entriesWithoutPaths.remove(entry);
    }

    private void installPaths(Entry entry, Entry.Side side, List<Route> routes, long nowNs) {
        List<PathRecord> paths = new ArrayList<>(2);
        for (PathRecord agreed : side.newPaths) {
            PathRecord.Builder path = agreed.toBuilder()
                    .setVersion(
                            side.direction.isReverse()
                                    ? entry.sides
                                            .get(0)
                                            .newPaths
                                            .get(paths.size())
                                            .getVersion()
                                    : parent.counters().issueVersion());
            if (agreed.hasRoute()) {
                Route route = commits.acquireRoute(
                        agreed.getRoute(), QueueClasses.fromPriority(entry.flow.getPriority()), nowNs);
                routes.add(route);
                path.setRoute(route.getRecord());
            }
            paths.add(path.build());
        }
        side.newPaths = List.copyOf(paths);
        parent.batch().put(LogBatch.PLAN_ENTRY_TABLE, side.getRecordKey(), entry.createRecord(id, side));
    }

    /** The overlay is the state after the repairs. So an entry that needs the capacity of a moved survivor is left to the engine. */
    private void chargeSurvivor(Entry entry, int sign) {
        if (!entry.movesSurvivor || isClosed) {
            return;
        }
        for (Entry.Side side : entry.sides) {
            Path survivor = side.findSurvivor();
            if (survivor != null) {
                overlay.chargePath(survivor, sign);
            }
        }
        for (int link : entry.sharedLinks) {
            overlay.ledger.reserve(link, (long) -sign * entry.bandwidthKbps);
        }
    }

    void clearResult(Entry entry) {
        if (holds.remove(entry)) {
            entriesWithoutPaths.add(entry);
            chargeSurvivor(entry, 1);
            for (BitSet slots : slotsByDomain) {
                slots.clear(entry.slot);
            }
            for (Route route : entry.newRoutes) {
                newRoutes.remove(route);
                commits.releaseRoute(route);
            }
            for (Entry.Side side : entry.sides) {
                if (!overlay.isWhatIf) {
                    parent.batch().delete(LogBatch.PLAN_ENTRY_TABLE, side.getRecordKey());
                }
                side.newPaths = List.of();
            }
            entry.setNewPaths(List.of());
        }
        setState(entry, Entry.State.IDLE);
        entry.hasNewPaths = false;
        entry.movesSurvivor = false;
        entry.refusal = null;
    }

    /** Restarts the entries that would use one of {@code routes}, which have failed or were removed. */
    void onRoutesLost(Set<Route> routes) {
        if (routes.stream().anyMatch(newRoutes::contains)) {
            demands.restartEntries(
                    entry -> Arrays.stream(entry.newRoutes).anyMatch(routes::contains), Entry.ANY_DOMAIN);
        }
    }

    /** Ends the plan and its holds in the domains. {@link #removeEntries} must follow. */
    void close() {
        isClosed = true;
        parent.children()
                .getAll()
                .forEach(child -> overlay.getOutbox(child.number).setCloses(true));
        overlay.sendCommands();
    }

    /** Removes up to {@code maxCount} entries of a closed plan, and returns whether none is left. */
    boolean removeEntries(int maxCount) {
        for (int count = 0; count < maxCount && !entriesByFlow.isEmpty(); count++) {
            removeEntry(entriesByFlow.get(entriesByFlow.firstLongKey()));
        }
        return entriesByFlow.isEmpty();
    }
}
