package io.bulkhead.controller.domain.verification;

import io.bulkhead.controller.domain.StoredLegFinding;
import io.bulkhead.controller.domain.state.LegTable;
import io.bulkhead.controller.domain.state.NetworkState;
import io.bulkhead.routing.Leg;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The verdicts of the {@link LegCounters}. */
final class LossyLegs {
    /** A verdict outlasts its flows and its leader by this long. */
    private static final long RETENTION_NS = 60_000_000_000L;

    /**
     * @param leg null until the first {@link #expireVerdicts} after a restore
     * @param isProven the leg itself has lost packets, so its flows move. Otherwise it is one of several that may have.
     * @param deliversNothing no packet at all has lately reached the leg's end
     */
    record Verdict(@Nullable Leg leg, boolean isProven, boolean deliversNothing, long endNs) {}

    private final Map<Long, Verdict> verdictsByLegId = new TreeMap<>();

    /** Extends an earlier verdict, and keeps its proof. */
    void addVerdict(Leg leg, boolean isProven, long nowNs) {
        Verdict previous = findVerdict(leg);
        verdictsByLegId.put(
                leg.getId(),
                new Verdict(
                        leg,
                        isProven || (previous != null && previous.isProven),
                        previous != null && previous.deliversNothing,
                        nowNs + RETENTION_NS));
    }

    /** Has no effect on a leg without a proof. */
    void setDeliversNothing(Leg leg, boolean deliversNothing) {
        verdictsByLegId.computeIfPresent(
                leg.getId(),
                (id, verdict) ->
                        new Verdict(leg, verdict.isProven, verdict.isProven && deliversNothing, verdict.endNs));
    }

    void removeVerdict(Leg leg) {
        verdictsByLegId.remove(leg.getId());
    }

    /** Removes a verdict that is not proven. */
    void removeDoubt(Leg leg) {
        verdictsByLegId.computeIfPresent(leg.getId(), (id, verdict) -> verdict.isProven ? verdict : null);
    }

    void expireVerdicts(LegTable legs, long nowNs) {
        verdictsByLegId.values().removeIf(verdict -> nowNs - verdict.endNs >= 0);
        verdictsByLegId.replaceAll((id, verdict) -> verdict.leg == null
                ? new Verdict(legs.findLeg(id), verdict.isProven, verdict.deliversNothing, verdict.endNs)
                : verdict);
    }

    @Nullable
    Verdict findVerdict(Leg leg) {
        return verdictsByLegId.get(leg.getId());
    }

    Collection<Verdict> getVerdicts() {
        return verdictsByLegId.values();
    }

    /** Returns the links that new legs must avoid, to differ from the proven ones. They avoid a switch that is not ready anyway. */
    BitSet findSuspectLinks(NetworkState network) {
        BitSet suspects = new BitSet(0);
        for (Verdict verdict : verdictsByLegId.values()) {
            if (verdict.leg != null
                    && verdict.isProven
                    && Arrays.stream(verdict.leg.getLinks()).allMatch(link -> network.isLinkReportedUp(link >> 1))) {
                Arrays.stream(verdict.leg.getLinks()).forEach(link -> suspects.set(link >> 1));
            }
        }
        return suspects;
    }

    List<StoredLegFinding> createFindings() {
        return verdictsByLegId.entrySet().stream()
                .map(entry -> StoredLegFinding.newBuilder()
                        .setLegId(entry.getKey())
                        .setIsProven(entry.getValue().isProven)
                        .setDeliversNothing(entry.getValue().deliversNothing)
                        .build())
                .toList();
    }

    void restoreFinding(StoredLegFinding finding, long nowNs) {
        verdictsByLegId.put(
                finding.getLegId(),
                new Verdict(null, finding.getIsProven(), finding.getDeliversNothing(), nowNs + RETENTION_NS));
    }
}
