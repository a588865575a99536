package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.model.BoundaryLink;
import io.bulkhead.protocol.Activate;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.RepairRanks;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which entries of a plan fire for the failures reported so far, and fit the real boundary links. It changes nothing. */
final class Admission {
    /** The entries of which every broken path was reported by a domain on it. */
    final BitSet triggeredSlots;

    final BitSet admittedSlots = new BitSet();

    /** The triggered entries that have new paths, and are neither placeholders nor withheld. */
    final BitSet candidates;

    /** The entries whose refusals hold if the whole risk has failed. */
    final BitSet refusedSlots;

    // By route index.
    final BitSet shutRoutes = new BitSet();
    final BitSet changedRoutes = new BitSet();
    /** The message for each domain that has a change. */
    final Map<Integer, Activate> activates;

    private final long failedParticipants;
    private final long[] changesKbps;

    private final BoundaryTopology topology;
    private final EntryTable entries;
    private final List<RecentFailures.Failure> earlierFailures;

    // By directed link.
    private final long[] residualsKbps;
    private final long[] freedKbps;

    /** The routes of {@code offeredLabels} keep their entries and their capacity. So do those that {@code previous} has
     * changed, if the update engine has not run since: the domains may have raised their hops, and not lowered them.
     */
    Admission(
            ParentContext parent,
            Plan plan,
            long failedParticipants,
            IntSet offeredLabels,
            List<RecentFailures.Failure> earlierFailures,
            Stream<Flow> unplannedFlows,
            @Nullable Admission previous) {
        this.earlierFailures = earlierFailures;
        this.failedParticipants = failedParticipants;
        topology = parent.topology();
        entries = plan.entries;
        triggeredSlots = entries.findTriggeredSlots(failedParticipants);
        changesKbps = new long[entries.routes.size()];
        residualsKbps = parent.ledger().copyResidualsKbps();
        freedKbps = new long[residualsKbps.length];
        for (int link = 0; previous != null && link < residualsKbps.length; link++) {
            residualsKbps[link] =
                    Math.min(residualsKbps[link], previous.residualsKbps[link] - previous.freedKbps[link]);
        }
        freeBrokenPaths(failedParticipants, offeredLabels);
        for (RecentFailures.Failure failure : earlierFailures) {
            for (int link : failure.route().links) {
                freedKbps[link] += failure.rateKbps();
            }
        }
        candidates = (BitSet) triggeredSlots.clone();
        candidates.and(entries.committableSlots);
        candidates.andNot(entries.placeholderSlots);
        refusedSlots = (BitSet) entries.refusedSlots.clone();
        refusedSlots.andNot(entries.placeholderSlots);

        BitSet unusableRoutes = findUnusableRoutes(parent, plan.overlay);
        unusableRoutes.or(plan.findAvoidedRoutes());
        for (int slot = candidates.nextSetBit(0); slot >= 0; slot = candidates.nextSetBit(slot + 1)) {
            if (!entries.hasNewRouteIn(slot, unusableRoutes)
                    && plan.overlay.hasAnswered(entries.sourceDomains.getInt(slot))) {
                admitEntry(slot);
            }
        }
        withholdLessUrgentEntries(
                plan.overlay, unplannedFlows, parent.getSettings().maxWithheldEntryCount());
        activates = createActivates();
    }

    /** An activation precedes every negotiation, so it must not take capacity that a more urgent flow may need. */
    private void withholdLessUrgentEntries(Overlay overlay, Stream<Flow> unplannedFlows, int maxCount) {
        int rank = entries.findMinRank(findUncoveredSlots());
        if (entries.findSlotsAfterRank(admittedSlots, rank).cardinality() > maxCount) {
            return;
        }
        rank = unplannedFlows.mapToInt(flow -> computeRank(overlay, flow)).reduce(rank, Math::min);
        BitSet withheldSlots = entries.findSlotsAfterRank(admittedSlots, rank);
        if (withheldSlots.isEmpty() || withheldSlots.cardinality() > maxCount) {
            return;
        }
        withheldSlots.stream().forEach(slot -> {
            for (int index = 0; index < EntryTable.PATH_COUNT; index++) {
                reserveRoute(
                        entries.newRoutes.getInt(EntryTable.PATH_COUNT * slot + index),
                        -entries.bandwidthsKbps.getInt(slot));
            }
        });
        admittedSlots.andNot(withheldSlots);
        candidates.andNot(withheldSlots);
        // A refused flow would be negotiated as a retry, after the withheld ones.
        refusedSlots.andNot(entries.capacityLimitedSlots);
    }

    /** Returns the triggered entries that may need more capacity than the activation gives or leaves them. */
    private BitSet findUncoveredSlots() {
        BitSet slots = (BitSet) triggeredSlots.clone();
        slots.andNot(admittedSlots);
        slots.andNot(entries.placeholderSlots);
        slots.andNot(entries.refusedSlots);
        slots.or(entries.capacityLimitedSlots);
        slots.and(triggeredSlots);
        return slots;
    }

    /** Returns the rank of the repair of {@code flow}, or {@link RepairRanks#COUNT} if the failure causes none. */
    private int computeRank(Overlay overlay, Flow flow) {
        long brokenCount = flow.getPaths().stream()
                .filter(path -> (overlay.findParticipants(path) & failedParticipants) != 0)
                .count();
        return brokenCount == 0 || flow.isDeleteRequested() || flow.getSpec().getPinned()
                ? RepairRanks.COUNT
                : RepairRanks.computeRank(brokenCount == flow.getPaths().size(), flow.getPriority());
    }

    boolean isFor(Plan plan, long participants) {
        return entries == plan.entries && failedParticipants == participants;
    }

    private void freeBrokenPaths(long failedParticipants, IntSet offeredLabels) {
        for (int slot = triggeredSlots.nextSetBit(0); slot >= 0; slot = triggeredSlots.nextSetBit(slot + 1)) {
            for (int index = 0; index < EntryTable.PATH_COUNT; index++) {
                int route = entries.brokenRoutes.getInt(EntryTable.PATH_COUNT * slot + index);
                if (route != EntryTable.NO_ROUTE) {
                    changesKbps[route] -= entries.bandwidthsKbps.getInt(slot);
                    changedRoutes.set(route);
                }
            }
        }
        for (int route = changedRoutes.nextSetBit(0); route >= 0; route = changedRoutes.nextSetBit(route + 1)) {
            if (offeredLabels.contains(entries.labels.getInt(route))) {
                changesKbps[route] = 0;
            } else {
                shutRoutes.set(route, (entries.routeParticipants.getLong(route) & failedParticipants) != 0);
                addToLinks(residualsKbps, route, -changesKbps[route]);
                addToLinks(freedKbps, route, -changesKbps[route]);
            }
        }
    }

    private BitSet findUnusableRoutes(ParentContext parent, Overlay overlay) {
        BitSet unusableLinks = new BitSet();
        for (BoundaryLink link : topology.getInventory().getBoundaryLinksList()) {
            int forward = 2 * link.getNumber();
            boolean isUsable = parent.network().isUsable(link.getNumber())
                    && overlay.hasAnswered(topology.getFromDomain(forward))
                    && overlay.hasAnswered(topology.getToDomain(forward));
            unusableLinks.set(forward, forward + 2, !isUsable);
        }
        return entries.findRoutes(unusableLinks::get);
    }

    /** An entry's two paths share no link, so each is tested alone. */
    private void admitEntry(int slot) {
        int bandwidthKbps = entries.bandwidthsKbps.getInt(slot);
        int first = entries.newRoutes.getInt(EntryTable.PATH_COUNT * slot);
        int second = entries.newRoutes.getInt(EntryTable.PATH_COUNT * slot + 1);
        if (hasCapacity(first, bandwidthKbps) && hasCapacity(second, bandwidthKbps)) {
            admittedSlots.set(slot);
            reserveRoute(first, bandwidthKbps);
            reserveRoute(second, bandwidthKbps);
        }
    }

    private boolean hasCapacity(int route, int bandwidthKbps) {
        if (route == EntryTable.NO_ROUTE) {
            return true;
        }
        for (int index = entries.firstLinks.getInt(route); index < entries.firstLinks.getInt(route + 1); index++) {
            if (residualsKbps[entries.links.getInt(index)] < bandwidthKbps) {
                return false;
            }
        }
        return true;
    }

    private void reserveRoute(int route, int bandwidthKbps) {
        if (route != EntryTable.NO_ROUTE) {
            changesKbps[route] += bandwidthKbps;
            changedRoutes.set(route);
            addToLinks(residualsKbps, route, -bandwidthKbps);
        }
    }

    private void addToLinks(long[] valuesKbps, int route, long changeKbps) {
        for (int index = entries.firstLinks.getInt(route); index < entries.firstLinks.getInt(route + 1); index++) {
            valuesKbps[entries.links.getInt(index)] += changeKbps;
        }
    }

    private Map<Integer, Activate> createActivates() {
        Activate.Builder[] builders = new Activate.Builder[topology.getDomainCount()];
        Arrays.setAll(builders, domain -> Activate.newBuilder());
        for (int route = changedRoutes.nextSetBit(0); route >= 0; route = changedRoutes.nextSetBit(route + 1)) {
            boolean isShut = shutRoutes.get(route);
            for (int index = entries.firstLinks.getInt(route); index < entries.firstLinks.getInt(route + 1); index++) {
                int link = entries.links.getInt(index);
                builders[topology.getToDomain(link)]
                        .addRouteLabels(isShut ? -entries.labels.getInt(route) : entries.labels.getInt(route))
                        .addEntryPorts(link >> 1)
                        .addChangesKbps(changesKbps[route]);
            }
        }
        for (RecentFailures.Failure failure : earlierFailures) {
            for (int link : failure.route().links) {
                builders[topology.getToDomain(link)]
                        .addRouteLabels(-failure.route().label)
                        .addEntryPorts(link >> 1)
                        .addChangesKbps(-failure.rateKbps());
            }
        }
        for (int slot = admittedSlots.nextSetBit(0); slot >= 0; slot = admittedSlots.nextSetBit(slot + 1)) {
            builders[entries.sourceDomains.getInt(slot)].addSlots(slot);
        }
        for (int link = 0; link < freedKbps.length; link++) {
            if (freedKbps[link] > 0 && residualsKbps[link] < freedKbps[link]) {
                builders[topology.getFromDomain(link)]
                        .addFullPorts(link >> 1)
                        .addExcessKbps(freedKbps[link] - residualsKbps[link]);
            }
        }
        Map<Integer, Activate> activates = new TreeMap<>();
        for (int domain = 0; domain < builders.length; domain++) {
            if (builders[domain].getRouteLabelsCount() + builders[domain].getSlotsCount() > 0) {
                activates.put(domain, builders[domain].build());
            }
        }
        return activates;
    }
}
