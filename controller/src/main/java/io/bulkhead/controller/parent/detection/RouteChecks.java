package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.child.TrustRegistry;
import io.bulkhead.controller.parent.detection.Loss.Evidence;
import io.bulkhead.controller.parent.state.Impairment;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.controller.parent.update.FailureHandler;
import io.bulkhead.protocol.FlowHealth;
import io.bulkhead.protocol.FlowHealth.Cause;
import io.bulkhead.protocol.FlowHealth.Level;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Runs the checks of single routes, and has the flows leave a route whose loss is proven. */
final class RouteChecks {
    /** Longer than an honest domain takes to notice a silent cut, or a responsive switch without a backlog to forward a packet. */
    private static final long PACKET_TIMEOUT_NS = 300 * Timing.MS;

    /** The same across a region, which looks for the fault itself first, or a domain without a session. */
    private static final long UNPINGED_PACKET_TIMEOUT_NS = 450 * Timing.MS;

    /**
     * A route is shut when the lost packets times the duration of its silence reach this: 36 in 1 s, or 6 in 6 s. A link
     * that delivers half of its packets loses 36 in a row once in 7e10 tries.
     */
    private static final long SHUTTING_LOSS_MS = 36_000;

    private static final long MIN_SHUTTING_SILENCE_MS = 750;

    /** The factor for a route that has delivered some packets while it lost others. */
    private static final int LOSSY_SHUTTING_FACTOR = 25;

    /** At 1% loss, fewer than 1 in 100 runs of this many packets lose none. */
    private static final int RECOVERY_COUNT_AFTER_STEADY_LOSS = 512;

    private static final int RECOVERY_COUNT_AFTER_TOTAL_LOSS = 16;

    /** A slow flow would need minutes to rule out steady loss. At 25% loss, 1 in 10,000 runs of this many packets loses none. */
    private static final int RECOVERY_COUNT_AFTER_FIRST_OUTAGE = 32;

    /** The start and the end of an outage can each look like a steady loss. Further ones show that the loss is partial. */
    private static final int MAX_STEADY_LOSSES_PER_OUTAGE = 3;

    private static final long RECHECK_INTERVAL_NS = 2_000 * Timing.MS;

    /** Losses that are closer together are one burst. */
    private static final long REPEAT_DELAY_NS = 150 * Timing.MS;

    /** A check keeps its bounds this long: at a packet a second, a loss of 1% shows once in 100 s. */
    private static final long CHECK_LIFETIME_NS = 600_000 * Timing.MS;

    static final FlowHealth LOSSY_HEALTH = ChildFindings.createHealth(Level.DEGRADED, Cause.PACKET_LOSS);
    private static final FlowHealth LATE_HEALTH = ChildFindings.createHealth(Level.DEGRADED, Cause.LATENCY_EXCEEDED);
    private static final FlowHealth SILENT_HEALTH = ChildFindings.createHealth(Level.DOWN, Cause.PACKET_LOSS);
    /** The least severe first. */
    private static final List<FlowHealth> HEALTHS = List.of(LATE_HEALTH, LOSSY_HEALTH, SILENT_HEALTH);

    /** Hears what the checks find about the domains on their routes. */
    interface Listener {
        /** Several packets are missing between two observers, and may still arrive. */
        void onPacketsMissing(Route route, int fromIndex, int toIndex);

        void onLoss(Route route, Loss loss, boolean isProven, boolean passesProbes, long nowNs);

        /** Returns the time from which data that crosses {@code domain} is of interest, or {@link Long#MAX_VALUE}. */
        long getEvidenceStartNs(int domain);

        /** Data has crossed the transit domain {@code route.domains[index]} after {@code startNs}. */
        void onDelivery(Route route, int index, long startNs);
    }

    /** A route that is impaired for missing packets. */
    static final class LossyRoute {
        final Route route;
        Impairment impairment;
        boolean deliversSomePackets;

        boolean hasSteadyLoss;
        int steadyLossCount;

        /** Its first loss was {@linkplain Loss#isHeavy heavy}, and its check has seen no earlier one end. */
        boolean isFirstOutage;

        /** Data in the measurement that found the loss may be from before the loss. */
        boolean hasFirstMeasurementEnded;

        LossyRoute(Route route, Impairment impairment) {
            this.route = route;
            this.impairment = impairment;
        }
    }

    private final Environment environment;
    private final BoundaryTopology topology;
    private final Children children;
    private final TrustRegistry trust;
    private final CounterRounds rounds;
    private final FailureHandler failures;
    private final LossAttribution attribution;
    private final Int2ObjectMap<RouteCheck> checksByLabel = new Int2ObjectLinkedOpenHashMap<>();

    /** Nearly every lookup for a sweep's counter misses, which is fastest in a sparse table. */
    private final Int2ObjectMap<RouteCheck> measuringByLabel = new Int2ObjectOpenHashMap<>(0, Sentinels.LOAD_FACTOR);

    private final Int2ObjectMap<LossyRoute> lossyRoutesByLabel = new Int2ObjectLinkedOpenHashMap<>();

    private final CheckQuota quota = new CheckQuota();

    /** The passive checks that have new counts. */
    private final ObjectLinkedOpenHashSet<RouteCheck> answeredChecks = new ObjectLinkedOpenHashSet<>();

    /** The checks with a recent loss, in the order of their ends. A sweep can miss the next loss, so they do not wait for one. */
    private final ObjectLinkedOpenHashSet<RouteCheck> repeatedChecks = new ObjectLinkedOpenHashSet<>();

    /** Each takes the time, and may change paths or trust. */
    private final ArrayDeque<LongConsumer> pendingFindings = new ArrayDeque<>();

    private long reviewedNs;
    private long lossyRouteCount;
    private long measurementCount;

    RouteChecks(
            Environment environment,
            BoundaryTopology topology,
            Children children,
            TrustRegistry trust,
            CounterRounds rounds,
            FailureHandler failures,
            LossAttribution attribution) {
        this.environment = environment;
        this.topology = topology;
        this.children = children;
        this.trust = trust;
        this.rounds = rounds;
        this.failures = failures;
        this.attribution = attribution;
        reviewedNs = environment.getTimeNs();
    }

    long getLossyRouteCount() {
        return lossyRouteCount;
    }

    long getMeasurementCount() {
        return measurementCount;
    }

    /** With {@code awaitsData}, the check also decides whether any data arrives. */
    void checkRoute(Route route, boolean awaitsData, long nowNs) {
        if (route.isVerified() && route.isInUse() && route.links.length > 0) {
            RouteCheck check = checksByLabel.computeIfAbsent(
                    route.label, (int label) -> new RouteCheck(route, environment, children, rounds));
            if (measuringByLabel.put(route.label, check) == null) {
                measurementCount++;
                quota.addPassiveCheck(check);
            }
            check.startMeasurement(awaitsData, nowNs);
        }
    }

    /** A domain has few reference routes, and they decide about all its routes, so their checks are active at once. */
    void checkReference(Route route, long evidenceStartNs, long nowNs) {
        checkRoute(route, true, nowNs);
        RouteCheck check = measuringByLabel.get(route.label);
        if (check != null) {
            check.meter.ignoreDataBefore(evidenceStartNs);
            quota.addActiveCheck(check);
            activateCheck(check, nowNs);
        }
    }

    /** Takes over an earlier leader's impairment, which lasts until the route has carried enough packets without loss. */
    void adoptImpairment(Route route, Impairment impairment) {
        LossyRoute lossy = new LossyRoute(route, impairment);
        lossy.hasSteadyLoss = impairment.health().getLevel() == Level.DEGRADED
                && !impairment.health().equals(LATE_HEALTH);
        lossyRoutesByLabel.put(route.label, lossy);
    }

    boolean hasActiveCheck(Route route) {
        RouteCheck check = measuringByLabel.get(route.label);
        return check != null && check.isActive();
    }

    int getActiveCount() {
        return quota.copyActiveChecks().size();
    }

    void removeRoute(Route route) {
        checksByLabel.remove(route.label);
        lossyRoutesByLabel.remove(route.label);
        removeMeasurement(route);
    }

    private void removeMeasurement(Route route) {
        RouteCheck check = measuringByLabel.remove(route.label);
        if (check != null) {
            quota.removeCheck(check);
            answeredChecks.remove(check);
        }
    }

    void onCounters(Child child, RouteCounters counters, long asOfNs, long nowNs) {
        long requestedNs = rounds.getStartNs(counters.getRound());
        Observers.forEachSelectedCounter(
                topology, child.number, counters, measuringByLabel, (check, exit, packetCount) -> {
                    if (check.addCount(exit, packetCount, requestedNs, asOfNs, nowNs) && !check.isActive()) {
                        answeredChecks.add(check);
                    }
                });
    }

    /** A transit domain sees the nonce too, but cannot vouch for the rest of the route. */
    void onProbeReceived(Child child, long nonce, long nowNs) {
        RouteCheck check = measuringByLabel.get(Route.getLabel(nonce));
        if (check != null && check.route.domains[check.route.links.length] == child.number) {
            check.onProbeReceived(nonce, nowNs);
        }
    }

    void advanceChecks(Listener listener, long nowNs) {
        // In the order of their first new counts, so none waits longer than its own timeout.
        while (!answeredChecks.isEmpty() && answeredChecks.first().isEvaluationDue(nowNs)) {
            advanceCheck(answeredChecks.removeFirst(), listener, nowNs);
        }
        quota.copyActiveChecks().forEach(check -> advanceCheck(check, listener, nowNs));
        while (!repeatedChecks.isEmpty()
                && (repeatedChecks.first().isMeasuring()
                        || repeatedChecks.first().getIdleTimeNs(nowNs) >= REPEAT_DELAY_NS)) {
            RouteCheck check = repeatedChecks.removeFirst();
            if (!check.isMeasuring() && check.equals(checksByLabel.get(check.route.label))) {
                checkRoute(check.route, false, nowNs);
            }
        }
        if (nowNs - reviewedNs >= RECHECK_INTERVAL_NS) {
            reviewedNs = nowNs;
            lossyRoutesByLabel.values().forEach(lossy -> checkRoute(lossy.route, true, nowNs));

            checksByLabel.values().removeIf(check -> check.getIdleTimeNs(nowNs) > CHECK_LIFETIME_NS);
        }
        quota.fillFreeSlots(check -> activateCheck(check, nowNs));
    }

    private void activateCheck(RouteCheck check, long nowNs) {
        answeredChecks.remove(check);
        check.activateMeasurement(nowNs);
    }

    private void advanceCheck(RouteCheck check, Listener listener, long nowNs) {
        if (check.isEvaluationDue(nowNs)) {
            List<Loss> losses = check.evaluateReadings(
                    (fromIndex, toIndex, endNs) -> findOverdueNs(check, fromIndex, toIndex, endNs, nowNs), listener);
            queueFindings(check, losses, listener);
            check.endCycle(nowNs);
        }
        check.advanceMeasurement(nowNs);
        if (!check.isMeasuring()) {
            removeMeasurement(check.route);
            pendingFindings.add(timeNs -> clearIfRecovered(check));
            if (check.meter.hasRecentLoss()) {
                repeatedChecks.add(check);
            }
        }
    }

    void applyFindings(long nowNs) {
        while (!pendingFindings.isEmpty()) {
            pendingFindings.remove().accept(nowNs);
        }
    }

    /**
     * A stalled switch or a queue still has its packets, so a timeout runs only once the span's children have answered pings.
     * They must do so in the order of the route, since the packets can go from one stalled child to the next.
     */
    private long findOverdueNs(RouteCheck check, int fromIndex, int toIndex, long endNs, long nowNs) {
        long timeoutNs = PACKET_TIMEOUT_NS + check.route.getLatencyNs();
        long drainedNs = endNs;
        int[] domains = Observers.listQueueingDomains(children, check.route, fromIndex, toIndex);
        for (int index = domains.length - 1; index >= 0; index--) {
            Child child = children.getChild(domains[index]);
            if (child.isRegion || child.isMute()) {
                timeoutNs = Math.max(timeoutNs, UNPINGED_PACKET_TIMEOUT_NS);
            }
            if (child.number == topology.getOutsideDomain()) {
                drainedNs = CounterRounds.NEVER_NS;
            } else if (!child.isMute()) {
                if (!check.meter.hasProbeArrivedSince(nowNs - PACKET_TIMEOUT_NS)) {
                    rounds.requestPing(child.number, nowNs);
                }
                drainedNs = rounds.findResponsiveSinceNs(child.number, drainedNs);
            }
        }
        return Math.min(drainedNs, endNs - timeoutNs);
    }

    private void queueFindings(RouteCheck check, List<Loss> losses, Listener listener) {
        Route route = check.route;
        // The group above sees more of what happens between two visits of an inherited route.
        losses.removeIf(found -> Arrays.stream(route.domains, found.fromIndex(), found.toIndex())
                .anyMatch(domain -> domain == topology.getOutsideDomain()));
        Loss loss =
                losses.stream().filter(Loss::isConfirmed).findFirst().orElse(losses.isEmpty() ? null : losses.get(0));
        for (int index = 1; index < route.links.length; index++) {
            boolean isSilent = loss == null
                    ? check.hasMissingPackets()
                    : loss.kind() != Loss.Kind.STEADY && index + 1 >= loss.toIndex();
            long startNs = listener.getEvidenceStartNs(route.domains[index]);
            if (!isSilent && startNs != Long.MAX_VALUE && check.meter.hasForwardedData(index + 1, startNs)) {
                int transitIndex = index;
                pendingFindings.add(nowNs -> listener.onDelivery(route, transitIndex, startNs));
            }
        }
        if (loss != null) {
            boolean passesProbes = check.meter.hasProbeArrived();
            pendingFindings.add(nowNs -> applyLoss(check, loss, passesProbes, listener, nowNs));
        }
    }

    private void applyLoss(RouteCheck check, Loss loss, boolean passesProbes, Listener listener, long nowNs) {
        Route route = check.route;
        if (!route.isInUse()) {
            return;
        }
        if (trust.hasReleaseSince(route.domains, loss.startNs())) {
            // A new check starts from new counts.
            checksByLabel.remove(route.label);
            removeMeasurement(route);
            checkRoute(route, true, nowNs);
            return;
        }
        boolean isPinged = Arrays.stream(
                        Observers.listQueueingDomains(children, route, loss.fromIndex(), loss.toIndex()))
                .noneMatch(domain -> children.getChild(domain).hasUnreachableDomain());
        Evidence evidence = loss.getEvidence(isPinged);
        // A faulty port may pass other frames than these, so its route is not shut either.
        boolean isExplained = trust.getLinkFaults().explainLoss(route, loss.fromIndex(), loss.toIndex(), nowNs);
        // A domain that cannot report its cuts explains the loss, and gets no new path anyway.
        if (!isExplained && !loss.spansTransitDomain(route, this::cannotReportCuts)) {
            if (evidence != Evidence.LATE) {
                attribution.recordLoss(
                        route,
                        loss.fromIndex(),
                        loss.toIndex(),
                        evidence == Evidence.PROVEN,
                        loss.kind() != Loss.Kind.STEADY,
                        nowNs);
                listener.onLoss(route, loss, evidence == Evidence.PROVEN, passesProbes, nowNs);
            }
        }
        if (loss.isConfirmed()) {
            check.meter.resetLossFreeCounts();
            boolean isNew = !lossyRoutesByLabel.containsKey(route.label);
            LossyRoute lossy = impairRoute(
                    route, evidence == Evidence.LATE ? LATE_HEALTH : LOSSY_HEALTH, loss.fromIndex(), loss.toIndex());
            lossy.isFirstOutage |= isNew && loss.isHeavy() && !check.hasRecoveredFromOutage;
            lossy.hasSteadyLoss |= loss.kind() == Loss.Kind.STEADY;
            if (loss.kind() == Loss.Kind.STEADY && ++lossy.steadyLossCount > MAX_STEADY_LOSSES_PER_OUTAGE) {
                lossy.isFirstOutage = false;
            }
            lossy.deliversSomePackets |= check.meter.losesSomeProbes();
            if (loss.kind() == Loss.Kind.TOTAL && !isExplained) {
                applySilence(lossy, loss, isPinged, nowNs);
            }
        }
    }

    /** A region's word about its domains must not clear it. */
    private boolean cannotReportCuts(int domain) {
        return children.getChild(domain).isMute() && domain != topology.getOutsideDomain();
    }

    /** Has the route's flows moved, if they have paths that avoid {@code domains[fromIndex]} to {@code domains[toIndex]}. */
    LossyRoute impairRoute(Route route, FlowHealth health, int fromIndex, int toIndex) {
        LossyRoute lossy = lossyRoutesByLabel.get(route.label);
        int severity = lossy == null ? -1 : HEALTHS.indexOf(lossy.impairment.health());
        if (lossy == null) {
            lossy = new LossyRoute(route, new Impairment(health, fromIndex, toIndex));
            lossyRoutesByLabel.put(route.label, lossy);
        }
        if (HEALTHS.indexOf(health) > severity) {
            lossyRouteCount += severity <= 0 && !health.equals(LATE_HEALTH) ? 1 : 0;
            lossy.impairment = new Impairment(health, fromIndex, toIndex);
            failures.impairRoute(route, lossy.impairment);
        }
        return lossy;
    }

    /**
     * No timeout alone shuts a route, since its packets may still come. That takes a probe that has overtaken them, or both
     * the timeout of their class and pings that show that no switch has them.
     */
    private void applySilence(LossyRoute lossy, Loss loss, boolean isPinged, long nowNs) {
        long silenceMs = (loss.endNs() - loss.startNs()) / Timing.MS;
        if (silenceMs < MIN_SHUTTING_SILENCE_MS) {
            return;
        }
        long minCount =
                Math.max(1, SHUTTING_LOSS_MS * (lossy.deliversSomePackets ? LOSSY_SHUTTING_FACTOR : 1) / silenceMs);
        boolean isDrained = isPinged && loss.timedOutCount() >= minCount;
        boolean isOverdue = loss.overdueCount() >= minCount;
        if (loss.overtakenCount() >= minCount || (isDrained && isOverdue)) {
            failures.failLossyRoute(
                    lossy.route,
                    loss.fromIndex(),
                    loss.toIndex(),
                    loss.overtakenCount() >= minCount
                            ? "probes overtook all packets"
                            : "all packets timed out despite answered pings",
                    nowNs);
        } else if ((isDrained || isOverdue)
                && !lossy.route.isInherited
                && !lossy.impairment.health().equals(SILENT_HEALTH)) {
            impairRoute(lossy.route, SILENT_HEALTH, loss.fromIndex(), loss.toIndex());
            failures.invalidateSilentRoute(lossy.route, loss.fromIndex(), loss.toIndex(), nowNs);
        }
    }

    private void clearIfRecovered(RouteCheck check) {

        LossyRoute lossy = lossyRoutesByLabel.get(check.route.label);
        if (lossy == null) {
            return;
        }
        lossy.deliversSomePackets |= lossy.hasFirstMeasurementEnded && check.hasDeliveredData();
        lossy.hasFirstMeasurementEnded = true;
        if (check.hasDeliveredData() && lossy.impairment.health().equals(SILENT_HEALTH)) {
            lossy.impairment = new Impairment(LOSSY_HEALTH, lossy.impairment.fromIndex(), lossy.impairment.toIndex());
            failures.impairRoute(lossy.route, lossy.impairment);
        }
        if (hasRecovered(lossy, check.meter)) {
            lossyRoutesByLabel.remove(check.route.label);
            check.hasRecoveredFromOutage |= lossy.isFirstOutage;
            if (lossy.impairment.equals(check.route.getImpairment())) {
                failures.clearImpairment(check.route);
            }
        }
    }

    /** A route that is impaired for a whole domain's loss needs the counter behind that domain. */
    private boolean hasRecovered(LossyRoute lossy, LossMeter meter) {
        int fromIndex = lossy.impairment.fromIndex();
        int toIndex = Math.max(fromIndex + 1, lossy.impairment.toIndex());
        if (fromIndex == lossy.impairment.toIndex() && lossy.route.domains[toIndex] == topology.getOutsideDomain()) {
            // Only the group above has that counter, and it checks the route itself.
            return !trust.isBlackhole(lossy.route.domains[fromIndex]);
        }
        int packetCount = lossy.hasSteadyLoss || lossy.deliversSomePackets
                ? RECOVERY_COUNT_AFTER_STEADY_LOSS
                : RECOVERY_COUNT_AFTER_TOTAL_LOSS;
        return meter.isLossFree(
                fromIndex,
                toIndex,
                lossy.isFirstOutage ? Math.min(packetCount, RECOVERY_COUNT_AFTER_FIRST_OUTAGE) : packetCount);
    }
}
