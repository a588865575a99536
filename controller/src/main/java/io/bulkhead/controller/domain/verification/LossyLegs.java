package io.bulkhead.controller.domain.verification;

import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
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
    record Verdict(@Nullable Leg leg, boolean isProven, boolean deliversNothing, long endNs) {
        /** Has no effect without a proof. */
        Verdict withOutage(boolean hasOutage) {
            return new Verdict(leg, isProven, isProven && hasOutage, endNs);
        }
    }

    private final Map<Long, Verdict> verdictsByLegId = new TreeMap<>();

    /** By leg ID and access port: those that concern only that port. The log has the port's finding instead. */
    private final Table<Long, Integer, Verdict> portVerdicts = TreeBasedTable.create();

    /** Extends an earlier verdict, and keeps its proof. */
    void addVerdict(Leg leg, boolean isProven, long nowNs) {
        verdictsByLegId.put(leg.getId(), extendVerdict(findVerdict(leg), leg, isProven, nowNs));
    }

    /** As {@link #addVerdict}, for the paths of {@code leg} to one access port. It keeps the proof of the whole leg too. */
    void addPortVerdict(Leg leg, int port, boolean isProven, long nowNs) {
        Verdict previous = portVerdicts.row(leg.getId()).getOrDefault(port, findVerdict(leg));
        portVerdicts.put(leg.getId(), port, extendVerdict(previous, leg, isProven, nowNs));
    }

    private static Verdict extendVerdict(@Nullable Verdict previous, Leg leg, boolean isProven, long nowNs) {
        return new Verdict(
                leg,
                isProven || (previous != null && previous.isProven),
                previous != null && previous.deliversNothing,
                nowNs + RETENTION_NS);
    }

    void removePortVerdict(Leg leg, int port) {
        portVerdicts.remove(leg.getId(), port);
    }

    Table<Long, Integer, Verdict> getPortVerdicts() {
        return portVerdicts;
    }

    void setDeliversNothing(Leg leg, boolean deliversNothing) {
        verdictsByLegId.computeIfPresent(leg.getId(), (id, verdict) -> verdict.withOutage(deliversNothing));
    }

    void setPortDeliversNothing(int port, boolean deliversNothing) {
        portVerdicts.column(port).replaceAll((id, verdict) -> verdict.withOutage(deliversNothing));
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
        portVerdicts.values().removeIf(verdict -> nowNs - verdict.endNs >= 0);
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
        for (Verdict verdict : Iterables.concat(verdictsByLegId.values(), portVerdicts.values())) {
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
