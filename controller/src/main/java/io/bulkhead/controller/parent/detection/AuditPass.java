package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Selects the routes of one pass of the latency audit. It skips those whose legs other routes have shown to be fast. */
final class AuditPass {
    private static final int MAX_UNSKIPPED_ROUTE_COUNT = 256;

    private final ArrayDeque<Route> remainingRoutes;
    private final boolean skipsRoutes;

    /** A child chooses the IDs, and could make them collide in an open hash table. */
    private final Map<Integer, Set<Long>> fastLegIdsByLink = new HashMap<>();

    /** Routes between the same domains are adjacent, so that they share messages. Each pass starts at another. */
    AuditPass(Collection<Route> routes, RandomGenerator random) {
        List<Route> sorted = new ArrayList<>(routes);
        sorted.removeIf(route -> !isAuditable(route));
        sorted.sort(Comparator.comparingInt(Route::getSourceDomain)
                .thenComparingInt(route -> route.domains[route.links.length]));
        skipsRoutes = sorted.size() > MAX_UNSKIPPED_ROUTE_COUNT;
        Collections.rotate(sorted, skipsRoutes ? random.nextInt(sorted.size()) : 0);
        remainingRoutes = new ArrayDeque<>(sorted);
    }

    boolean isFinished() {
        return remainingRoutes.isEmpty();
    }

    List<Route> takeRoutes(int maxCount) {
        List<Route> taken = new ArrayList<>();
        while (taken.size() < maxCount && !remainingRoutes.isEmpty()) {
            Route route = remainingRoutes.remove();
            if (isAuditable(route)
                    && (!skipsRoutes
                            || route.getImpairment() != null
                            || route.getMeasurement().getLatencyUs() > 0
                            || !hasOnlyFastLegs(route))) {
                taken.add(route);
            }
        }
        return taken;
    }

    void recordFastRoute(Route route) {
        for (int index = 0; index < route.links.length; index++) {
            fastLegIdsByLink
                    .computeIfAbsent(route.links[index], unused -> new HashSet<>())
                    .add(route.getLegId(index));
        }
    }

    private boolean hasOnlyFastLegs(Route route) {
        for (int index = 0; index < route.links.length; index++) {
            if (!fastLegIdsByLink.getOrDefault(route.links[index], Set.of()).contains(route.getLegId(index))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isAuditable(Route route) {
        return route.isVerified() && route.isInUse() && !route.isInherited && route.links.length > 0;
    }
}
