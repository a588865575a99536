package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.controller.domain.state.Interior;
import io.bulkhead.routing.CapacityLedger;
import io.bulkhead.routing.Leg;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the holds that the rejected requests of one batch displace, which it must get in the order of rank. The parent
 * releases a victim only after the answer, so this counts what the earlier claimants will take of it.
 */
final class Displacements {
    private static final Comparator<Hold> LEAST_URGENT_FIRST = Comparator.<Hold>comparingInt(hold -> hold.rank)
            .thenComparingLong(hold -> hold.bandwidthKbps)
            .thenComparingLong(hold -> hold.flowKey)
            .reversed();

    private final CapacityLedger ledger;
    private final Consumer<IngressFlow> localReleaser;

    /** The holds that are less urgent than the latest claimant, and that no claimant has taken. */
    private final Set<Hold> candidates = new LinkedHashSet<>();

    /** For the links that a claimant has needed: their holders, the least urgent first. Not all are still candidates. */
    private final Int2ObjectMap<ArrayDeque<Hold>> holdersByLink = new Int2ObjectOpenHashMap<>();

    private int claimantRank = -1;
    private boolean hasVictims;

    /** By directed link: the bandwidth of the parent's victims, less that of the claimants. */
    private final long[] surplusKbps;

    /** By directed link: the surplus, and the bandwidth of the remaining candidates. */
    private final long[] extraKbps;

    private final @Nullable Hold[] lastVictims;

    /** {@code localReleaser} ends the hold of a local flow at once. */
    Displacements(Stream<Hold> revocableHolds, Interior interior, Consumer<IngressFlow> localReleaser) {
        this.localReleaser = localReleaser;
        ledger = interior.router.getLedger();
        int directedLinkCount = 2 * interior.graph.getLinkCount();
        surplusKbps = new long[directedLinkCount];
        extraKbps = new long[directedLinkCount];
        lastVictims = new Hold[directedLinkCount];
        revocableHolds.forEach(hold -> {
            candidates.add(hold);
            addToLinks(extraKbps, hold.legs, hold.bandwidthKbps);
        });
    }

    private ArrayDeque<Hold> listHolders(int link) {
        return candidates.stream()
                .filter(hold -> hold.crossesLink(link))
                .sorted(LEAST_URGENT_FIRST)
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** Returns, by directed link, what a request of {@code rank} may use beside the residual; null if it can displace nothing. */
    long @Nullable [] findExtraKbps(int rank) {
        if (rank != claimantRank) {
            claimantRank = rank;
            candidates.stream().filter(hold -> hold.rank <= rank).toList().forEach(this::removeCandidate);
        }
        return candidates.isEmpty() && !hasVictims ? null : extraKbps;
    }

    private boolean removeCandidate(Hold hold) {
        boolean isRemoved = candidates.remove(hold);
        if (isRemoved) {
            addToLinks(extraKbps, hold.legs, -hold.bandwidthKbps);
        }
        return isRemoved;
    }

    /** Adds to {@code victims} the parent's holds without which {@code leg} has {@code bandwidthKbps}, and ends such local ones. */
    void findVictims(Leg leg, long bandwidthKbps, IntToLongFunction creditKbps, Set<Hold> victims) {
        for (int link : leg.getLinks()) {
            long neededKbps = bandwidthKbps - creditKbps.applyAsLong(link);
            Hold sharedVictim = lastVictims[link];
            if (sharedVictim != null && surplusKbps[link] > 0 && ledger.getResidualKbps(link) < neededKbps) {
                victims.add(sharedVictim);
            }
            while (neededKbps > 0 && ledger.getResidualKbps(link) + surplusKbps[link] < neededKbps) {
                Hold hold =
                        holdersByLink.computeIfAbsent(link, this::listHolders).poll();
                if (hold == null) {
                    break;
                }
                if (!removeCandidate(hold) || !hold.isRevocable) {
                    continue;
                }
                if (hold.localFlow != null) {
                    localReleaser.accept(hold.localFlow);
                } else {
                    victims.add(hold);
                    hasVictims = true;
                    addClaim(hold.legs, -hold.bandwidthKbps);
                    hold.legs.forEach(heldLeg -> setLastVictim(heldLeg, hold));
                }
            }
        }
    }

    private void setLastVictim(Leg leg, Hold victim) {
        for (int link : leg.getLinks()) {
            lastVictims[link] = victim;
        }
    }

    /** Records that the next round will take {@code bandwidthKbps} of {@code legs}. */
    void addClaim(List<Leg> legs, long bandwidthKbps) {
        addToLinks(surplusKbps, legs, -bandwidthKbps);
        addToLinks(extraKbps, legs, -bandwidthKbps);
    }

    private static void addToLinks(long[] valuesKbps, List<Leg> legs, long changeKbps) {
        for (Leg leg : legs) {
            for (int index = 0; index < leg.getLinkCount(); index++) {
                valuesKbps[leg.getLink(index)] += changeKbps;
            }
        }
    }
}
