package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/** What has become of the data that neighbours send through one domain, since its reference routes were last checked together. */
final class TransitDelivery {
    /** A failure of one link or switch leaves more than this share of a domain's routes working. */
    private static final int MIN_SILENT_PER_DELIVERING_COUNT = 7;

    /** A route this busy is decided at once, and no neighbour can give its own route more weight. */
    private static final float MAX_REFERENCE_WEIGHT = 20;

    /** A domain that delivers half of its packets loses this many in a row once in 4,000 tries. */
    private static final int MIN_TOTAL_LOST_COUNT = 12;

    /** After this time, the checks that miss probes request pings themselves. */
    private static final long PING_DURATION_NS = 1_000 * Timing.MS;

    final long startNs;

    /** Earlier deliveries may be from before a blackhole began. A repeated survey keeps the time of the first. */
    final long evidenceStartNs;

    /** The routes that deliver no data across the domain. */
    final Map<Route, Loss> losses = new LinkedHashMap<>();

    /** The routes that do, with the ID of their leg in it. */
    final Map<Route, Long> deliveries = new LinkedHashMap<>();

    /** Those of {@link #losses} that a stalled switch could explain. */
    final Set<Route> unprovenRoutes = new HashSet<>();

    boolean passesProbes;

    boolean hasNewFindings;

    /** When only deliveries or incomplete proofs first kept the domain from being excluded. */
    long nearlyProvenNs = Long.MAX_VALUE;

    /** The size of {@link #losses} when the domain's other routes were last impaired. */
    int evacuatedLossCount;

    private final List<CounterAnalysis.ReferenceRoute> references;

    TransitDelivery(List<CounterAnalysis.ReferenceRoute> references, long evidenceStartNs, long startNs) {
        this.evidenceStartNs = evidenceStartNs;
        this.references = references;
        this.startNs = startNs;
    }

    /** Returns whether the silent reference routes carry most of the traffic, and far outnumber the routes that deliver. */
    boolean isMostlySilent() {
        double balance = 0;
        int deliveringCount = deliveries.size();
        for (CounterAnalysis.ReferenceRoute reference : references) {
            float weight = Math.min(reference.packetsPerSecond(), MAX_REFERENCE_WEIGHT);
            if (losses.containsKey(reference.route())) {
                balance += weight;
            } else if (reference.route().isInUse()) {
                balance -= weight;
                deliveringCount += isBusy(reference) && !deliveries.containsKey(reference.route()) ? 1 : 0;
            }
        }
        return balance >= 0 && losses.size() > MIN_SILENT_PER_DELIVERING_COUNT * deliveringCount;
    }

    boolean hasDeliveringLeg(Route route, int domainIndex) {
        return deliveries.containsValue(route.getLegId(domainIndex - 1));
    }

    /** A busy reference route is presumed to deliver until its check shows a loss. */
    boolean isPresumedToDeliver(Route route) {
        return !losses.containsKey(route)
                && references.stream().anyMatch(reference -> reference.route() == route && isBusy(reference));
    }

    private static boolean isBusy(CounterAnalysis.ReferenceRoute reference) {
        return 2 * reference.packetsPerSecond() >= MAX_REFERENCE_WEIGHT;
    }

    /** Returns whether most losses are proven. The others may have been left before their proof. */
    boolean isLossProven() {
        return 2 * losses.keySet().stream().filter(unprovenRoutes::contains).count() < losses.size();
    }

    /** Returns whether the domain drops all data, and not only most of it. */
    boolean isLossTotal() {
        LongSummaryStatistics total = losses.values().stream()
                .filter(loss -> loss.kind() == Loss.Kind.TOTAL)
                .mapToLong(Loss::getLostCount)
                .summaryStatistics();
        return total.getSum() >= MIN_TOTAL_LOST_COUNT
                && total.getCount() > MIN_SILENT_PER_DELIVERING_COUNT * (losses.size() - total.getCount());
    }

    /** Returns the possible causes of each loss. */
    List<BitSet> listCauses() {
        return losses.entrySet().stream()
                .map(entry -> LossAttribution.getCauses(
                        entry.getKey(), entry.getValue().toIndex()))
                .toList();
    }

    /** A domain that drops probes too is convicted by timeouts, which run only while its switches answer pings. */
    boolean needsPings(long nowNs) {
        return deliveries.isEmpty() && !passesProbes && nowNs - startNs < PING_DURATION_NS;
    }
}
