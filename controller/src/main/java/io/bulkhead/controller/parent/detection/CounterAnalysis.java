package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Turns rounds of counters into findings about routes. It runs on a worker, one round at a time, and reads only a route's final fields. */
final class CounterAnalysis {
    private static final int IDLE_ROUNDS_PER_PROBE = 25;

    /** About this many routes through domains without a session are probed in each round, since none reports its cuts. */
    private static final int UNREPORTED_PROBES_PER_ROUND = 1_000;

    /** A loss counts when it is at least one in this many packets sent, which no noisy link reaches. */
    private static final int MAX_SENT_PER_LOST = 8;

    /** One round's input, which the controller's thread fills, and its findings. */
    static final class Round {
        final List<Route> addedRoutes = new ArrayList<>();
        final List<Route> removedRoutes = new ArrayList<>();
        final List<Route> changedRoutes = new ArrayList<>();
        final List<ChildCounters> counters = new ArrayList<>();
        final BitSet unreachableDomains = new BitSet();

        final List<RouteLoss> losses = new ArrayList<>();
        final List<SilentObserver> silentObservers = new ArrayList<>();

        /** Routes whose last domain has counted its first packet. */
        final List<Route> reachedRoutes = new ArrayList<>();

        /** By domain; only in a round with an overdue loss. */
        final Int2ObjectMap<TransitTally> tallies = new Int2ObjectOpenHashMap<>();

        /** Routes that need a probe to have something to count. */
        final List<Route> idleRoutes = new ArrayList<>();
    }

    record ChildCounters(int domain, RouteCounters counters) {}

    record RouteLoss(Route route, LossMeter.Loss loss) {
        boolean isOverdue() {
            return loss.certainty() != LossMeter.Certainty.LATE;
        }

        /** Returns whether the packets were lost in or next to a transit domain of the route that matches. */
        boolean spansTransitDomain(IntPredicate predicate) {
            int lastIndex = Math.min(loss.toIndex(), route.links.length - 1);
            for (int index = Math.max(1, loss.fromIndex()); index <= lastIndex; index++) {
                if (predicate.test(route.domains[index])) {
                    return true;
                }
            }
            return false;
        }
    }

    /** No packet of the route has ever reached {@code route.domains[index]}. */
    record SilentObserver(Route route, int index) {}

    private static final class Watch {
        final Route route;
        final LossMeter meter;

        boolean isReached;

        Watch(Route route) {
            this.route = route;
            meter = new LossMeter(route.links, route.label);
            meter.idleRoundCount = route.label % IDLE_ROUNDS_PER_PROBE;
        }
    }

    private final BoundaryTopology topology;
    private final Int2ObjectMap<Watch> watchesByLabel = new Int2ObjectOpenHashMap<>();

    private long roundNumber;

    /** The number of routes that crossed an unreachable domain in the last round. */
    private int unreportedCount;

    CounterAnalysis(BoundaryTopology topology) {
        this.topology = topology;
    }

    void analyzeRound(Round round, LossMeter.RoundTimes times) {
        roundNumber++;
        round.addedRoutes.forEach(route -> watchesByLabel.put(route.label, new Watch(route)));
        round.removedRoutes.forEach(route -> watchesByLabel.remove(route.label));
        for (Route route : round.changedRoutes) {
            Watch watch = watchesByLabel.get(route.label);
            if (watch != null) {
                watch.meter.expectRestart();
            }
        }
        round.counters.forEach(child -> recordCounts(child.domain(), child.counters()));
        int unreportedInterval = 1 + unreportedCount / UNREPORTED_PROBES_PER_ROUND;
        unreportedCount = 0;
        for (Watch watch : watchesByLabel.values()) {
            boolean isUnreported = crossesDomain(watch.route, round.unreachableDomains);
            watch.meter.hasUnreachableDomain = isUnreported;
            unreportedCount += isUnreported ? 1 : 0;
            closeRound(
                    watch, round, times, isUnreported && (watch.route.label + roundNumber) % unreportedInterval == 0);
        }
        if (round.losses.stream().anyMatch(RouteLoss::isOverdue)) {
            watchesByLabel.values().forEach(watch -> tallyTransit(watch, round));
        }
    }

    /** A child can speak only for its own counters: the hop or exit that it names must be its own. */
    private void recordCounts(int domain, RouteCounters counters) {
        int count = Math.min(
                counters.getRouteLabelsCount(), Math.min(counters.getPortsCount(), counters.getPacketCountsCount()));
        for (int index = 0; index < count; index++) {
            Watch watch = watchesByLabel.get(counters.getRouteLabels(index));
            int exit = topology.findExit(domain, counters.getPorts(index));
            if (watch != null && exit >= 0) {
                watch.meter.recordCount(exit, counters.getPacketCounts(index));
            }
        }
    }

    private static boolean crossesDomain(Route route, BitSet domains) {
        return !domains.isEmpty() && Arrays.stream(route.domains).anyMatch(domains::get);
    }

    private void closeRound(Watch watch, Round round, LossMeter.RoundTimes times, boolean isProbeDue) {
        LossMeter meter = watch.meter;

        LossMeter.Loss loss = meter.closeRound(times);
        boolean needsProbe = isProbeDue || meter.idleRoundCount >= IDLE_ROUNDS_PER_PROBE;
        if (loss != null && loss.lostCount() * MAX_SENT_PER_LOST >= loss.sentCount()) {
            round.losses.add(new RouteLoss(watch.route, loss));
            needsProbe |= loss.certainty() == LossMeter.Certainty.OVERDUE;
        }

        if (needsProbe) {
            meter.idleRoundCount = 0;
            round.idleRoutes.add(watch.route);
        }
        if (!watch.isReached && meter.hasLastObserverCounted()) {
            watch.isReached = true;
            round.reachedRoutes.add(watch.route);
        }

        int silentIndex = meter.findFirstSilentObserver();
        if (silentIndex > 0) {
            round.silentObservers.add(new SilentObserver(watch.route, silentIndex));
        }
    }

    /** Uses only the counters of each domain's neighbours. */
    private static void tallyTransit(Watch watch, Round round) {
        Route route = watch.route;
        for (int index = 1; index < route.links.length; index++) {
            long deliveredCount = watch.meter.getIncrement(index + 1);
            if (deliveredCount > 0 || (deliveredCount == 0 && watch.meter.getIncrement(index - 1) > 0)) {
                round.tallies
                        .computeIfAbsent(route.domains[index], (int domain) -> new TransitTally())
                        .addRoute(route, route.record.getLegIds(index - 1), deliveredCount);
            }
        }
    }
}
