package io.bulkhead.controller.parent;

import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Turns rounds of counters into findings about routes. It runs on a worker, one round at a time, and reads only a route's final fields. */
final class CounterAnalysis {
    private static final int IDLE_ROUNDS_PER_PROBE = 25;

    /** A loss counts when it is at least one in this many packets sent, which no noisy link reaches. */
    private static final int MAX_SENT_PER_LOST = 8;

    /** One round's input, which the controller's thread fills, and its findings. */
    static final class Round {
        final List<Route> addedRoutes = new ArrayList<>();
        final List<Route> removedRoutes = new ArrayList<>();
        final List<Route> changedRoutes = new ArrayList<>();
        final List<ChildCounters> counters = new ArrayList<>();

        final List<RouteLoss> losses = new ArrayList<>();
        final List<SilentObserver> silentObservers = new ArrayList<>();

        /** Routes that need a probe to have something to count. */
        final List<Route> idleRoutes = new ArrayList<>();
    }

    record ChildCounters(int domain, RouteCounters counters) {}

    record RouteLoss(Route route, LossMeter.Loss loss) {}

    /** No packet of the route has ever reached {@code route.domains[index]}. */
    record SilentObserver(Route route, int index) {}

    private record Watch(Route route, LossMeter meter) {}

    private final BoundaryTopology topology;
    private final Int2ObjectMap<Watch> watchesByLabel = new Int2ObjectOpenHashMap<>();

    CounterAnalysis(BoundaryTopology topology) {
        this.topology = topology;
    }

    void analyzeRound(Round round) {
        for (Route route : round.addedRoutes) {
            LossMeter meter = new LossMeter(route.domains.length);
            meter.idleRoundCount = route.label % IDLE_ROUNDS_PER_PROBE;
            watchesByLabel.put(route.label, new Watch(route, meter));
        }
        round.removedRoutes.forEach(route -> watchesByLabel.remove(route.label));
        for (Route route : round.changedRoutes) {
            Watch watch = watchesByLabel.get(route.label);
            if (watch != null) {
                watch.meter().expectRestart();
            }
        }
        round.counters.forEach(child -> recordCounts(child.domain(), child.counters()));
        watchesByLabel.values().forEach(watch -> closeRound(watch.route(), watch.meter(), round));
    }

    /** A child can speak only for its own counters: the hop or exit that it names must be its own. */
    private void recordCounts(int domain, RouteCounters counters) {
        int count = Math.min(
                counters.getRouteLabelsCount(), Math.min(counters.getPortsCount(), counters.getPacketCountsCount()));
        for (int index = 0; index < count; index++) {
            Watch watch = watchesByLabel.get(counters.getRouteLabels(index));
            int exit = topology.findExit(domain, counters.getPorts(index));
            if (watch == null || exit < 0) {
                continue;
            }
            int entryIndex = watch.route().findLinkIndex(exit ^ 1);
            boolean isExit = watch.route().links[0] == exit;
            // A route that returns by the link that it left by has two counters under one name.
            if (isExit != (entryIndex >= 0)) {
                watch.meter().recordCount(entryIndex + 1, counters.getPacketCounts(index));
            }
        }
    }

    private static void closeRound(Route route, LossMeter meter, Round round) {
        LossMeter.Loss loss = meter.closeRound();
        boolean isLossy = loss != null && loss.lostCount() * MAX_SENT_PER_LOST >= loss.sentCount();
        if (loss != null && isLossy) {
            round.losses.add(new RouteLoss(route, loss));
        }
        if (isLossy || meter.idleRoundCount >= IDLE_ROUNDS_PER_PROBE) {
            meter.idleRoundCount = 0;
            round.idleRoutes.add(route);
        }
        int silentIndex = meter.findFirstSilentObserver();
        if (silentIndex > 0) {
            round.silentObservers.add(new SilentObserver(route, silentIndex));
        }
    }
}
