package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.update.UpdateEngine;
import io.bulkhead.protocol.Activate;
import io.bulkhead.routing.BoundaryTopology;
import io.bulkhead.routing.Ranks;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which entries of a plan fire for the failures reported so far, and fit the real boundary links. It changes nothing. */
final class Admission {
    final Plan plan;
    final long failedParticipants;
    final Contention contention;

    /** The entries of which every broken path was reported by a domain on it. */
    final BitSet triggeredSlots = new BitSet();

    final BitSet admittedSlots = new BitSet();
    final BitSet degradedSlots = new BitSet();
    final BitSet unverifiedSlots = new BitSet();
    final BitSet placeholderSlots = new BitSet();
    final BitSet bidirectionalSlots = new BitSet();

    /** The admitted entries that give up a working path, or whose routes no probe has crossed yet. */
    final BitSet probedSlots = new BitSet();

    /** The entries whose refusals hold if the whole risk has failed. */
    final BitSet refusedSlots = new BitSet();

    final List<BrokenRoute> shutRoutes = new ArrayList<>();

    /** By domain. */
    final Activate.Builder[] activates;

    private final BoundaryTopology topology;

    // By directed link.
    private final long[] residualsKbps;
    private final long[] freedKbps;

    /**
     * The routes that an unanswered commit names keep their entries and their capacity. So do those that {@code previous} has
     * changed, if the update engine has not run since: the domains may have raised their hops, and not lowered them.
     */
    Admission(
            ParentContext parent,
            UpdateEngine engine,
            Plan plan,
            long failedParticipants,
            List<RecentFailures.Failure> earlierFailures,
            @Nullable Admission previous) {
        this.plan = plan;
        this.failedParticipants = failedParticipants;
        topology = parent.topology();
        contention = new Contention(plan, engine.getAllocator());
        activates = Stream.generate(Activate::newBuilder)
                .limit(parent.topology().getDomainCount())
                .toArray(Activate.Builder[]::new);
        residualsKbps = parent.ledger().copyResidualsKbps();
        freedKbps = new long[residualsKbps.length];
        for (int link = 0; previous != null && link < residualsKbps.length; link++) {
            residualsKbps[link] =
                    Math.min(residualsKbps[link], previous.residualsKbps[link] - previous.freedKbps[link]);
        }
        freeBrokenRoutes(engine.plannedCommits.collectOfferedLabels());
        earlierFailures.forEach(
                failure -> lowerHops(-failure.route().label, failure.route().links, failure.rateKbps()));
        plan.entriesWithoutPaths.forEach(this::classifyEntry);
        admitEntries();
        for (int link = 0; link < freedKbps.length; link++) {
            if (freedKbps[link] > 0 && residualsKbps[link] < freedKbps[link]) {
                activates[parent.topology().getFromDomain(link)]
                        .addFullPorts(link >> 1)
                        .addExcessKbps(freedKbps[link] - residualsKbps[link]);
            }
        }
    }

    /** After the failure of the whole risk, an entry lacks capacity only until a survivor has moved, or as the last on its link. */
    boolean isWholeRisk() {
        return failedParticipants == plan.overlay.getAllParticipants();
    }

    private void classifyEntry(Entry entry) {
        if (entry.isTriggered(failedParticipants)) {
            triggeredSlots.set(entry.slot);
        }
        boolean isRefused = entry.refusal != null && entry.state == Entry.State.READY;
        refusedSlots.set(entry.slot, isRefused && !entry.isPlaceholder);
        boolean hasResult = triggeredSlots.get(entry.slot) && (entry.hasNewPaths || (isRefused && isWholeRisk()));
        if (!hasResult
                && !entry.hasCandidate()
                && (entry.getParticipants() & failedParticipants) != 0
                && !entry.flow.getSpec().getPinned()) {
            contention.addUnresolved(entry, entry.blamedDomain);
        }
    }

    private void freeBrokenRoutes(IntSet offeredLabels) {
        Int2LongOpenHashMap untriggeredKbps = new Int2LongOpenHashMap();
        for (Entry entry : isWholeRisk() ? List.<Entry>of() : plan.getEntries()) {
            for (int index = 0;
                    entry.isPlannable && !entry.isTriggered(failedParticipants) && index < entry.brokenRoutes.length;
                    index++) {
                untriggeredKbps.addTo(entry.brokenRoutes[index].label, entry.bandwidthKbps);
            }
        }
        for (BrokenRoute broken : plan.brokenRoutes.values()) {
            long decreaseKbps = broken.loadKbps - untriggeredKbps.get(broken.label);
            if (decreaseKbps > 0 && !offeredLabels.contains(broken.label)) {
                boolean isShut = (broken.participants & failedParticipants) != 0;
                if (isShut) {
                    shutRoutes.add(broken);
                }
                lowerHops(isShut ? -broken.label : broken.label, broken.links, decreaseKbps);
                addToLinks(residualsKbps, broken.links, decreaseKbps);
            }
        }
    }

    /** A negated {@code label} shuts them. */
    private void lowerHops(int label, int[] links, long decreaseKbps) {
        addToLinks(freedKbps, links, decreaseKbps);
        for (int link : links) {
            activates[topology.getToDomain(link)]
                    .addRouteLabels(label)
                    .addEntryPorts(link >> 1)
                    .addDecreasesKbps(decreaseKbps);
        }
    }

    /**
     * Admits the triggered entries by rank. They leave the capacity of more urgent holds whose negotiation has not ended.
     * Those with a survivor follow the others, since some must wait until the moved survivors have freed their capacity.
     */
    private void admitEntries() {
        long[] agreedKbps = new long[residualsKbps.length];
        long[][] candidatesKbps = new long[Ranks.REPAIR_COUNT][];
        candidatesKbps[0] = new long[residualsKbps.length];
        List<Entry> degradedEntries = new ArrayList<>();
        int rank = 0;
        for (Entry entry : plan.holds.listPrefetchedHolds()) {
            classifyEntry(entry);
            if (entry.heldRank > rank) {
                rank = entry.heldRank;
                long[] heldKbps = plan.demands.sumHeldKbps(rank - 1);
                Arrays.setAll(heldKbps, link -> heldKbps[link] - agreedKbps[link]);
                candidatesKbps[rank] = heldKbps;
            }
            addToLinks(agreedKbps, entry.getLinks(), entry.bandwidthKbps);
            if (entry.hasSurvivor) {
                degradedEntries.add(entry);
            } else {
                admitEntry(entry, candidatesKbps[rank]);
            }
        }
        degradedEntries.forEach(entry -> admitEntry(entry, candidatesKbps[entry.heldRank]));
    }

    private void admitEntry(Entry entry, long[] candidatesKbps) {
        if (!triggeredSlots.get(entry.slot)) {
            return;
        }
        long freeKbps = Long.MAX_VALUE;
        for (int link : entry.newLinks) {
            freeKbps = Math.min(freeKbps, residualsKbps[link] - candidatesKbps[link] - entry.bandwidthKbps);
        }
        if (freeKbps >= 0) {
            admittedSlots.set(entry.slot);
            degradedSlots.set(entry.slot, entry.hasSurvivor);
            placeholderSlots.set(entry.slot, entry.isPlaceholder);
            bidirectionalSlots.set(entry.slot, entry.isBidirectional);
            unverifiedSlots.set(entry.slot, entry.state != Entry.State.READY);
            probedSlots.set(entry.slot, entry.movesSurvivor || entry.state != Entry.State.READY);
            addToLinks(residualsKbps, entry.newLinks, -entry.bandwidthKbps);
            contention.addAdmitted(entry, freeKbps);
        } else if (!isWholeRisk()) {
            contention.addUnresolved(entry, Entry.NO_DOMAIN);
        }
    }

    private static void addToLinks(long[] valuesKbps, int[] links, long changeKbps) {
        for (int link : links) {
            valuesKbps[link] += changeKbps;
        }
    }
}
