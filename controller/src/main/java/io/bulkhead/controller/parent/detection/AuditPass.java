package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.RouteTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

    private final RouteTable routes;
    private final ArrayDeque<Child> remainingSources;
    private final ArrayDeque<Route> remainingRoutes = new ArrayDeque<>();
    private final boolean skipsRoutes;

    /** A child chooses the IDs, and could make them collide in an open hash table. */
    private final Map<Integer, Set<Long>> fastLegIdsByLink = new HashMap<>();

    /** {@code sources} are the domains whose routes the pass takes. Each pass starts at another. */
    AuditPass(RouteTable routes, List<Child> sources, RandomGenerator random) {
        this.routes = routes;
        skipsRoutes = routes.getRoutes().stream()
                .filter(AuditPass::isAuditable)
                .skip(MAX_UNSKIPPED_ROUTE_COUNT)
                .findAny()
                .isPresent();
        List<Child> rotated = new ArrayList<>(sources);
        Collections.rotate(rotated, skipsRoutes && !sources.isEmpty() ? random.nextInt(sources.size()) : 0);
        remainingSources = new ArrayDeque<>(rotated);
    }

    boolean isFinished() {
        return remainingRoutes.isEmpty() && remainingSources.isEmpty();
    }

    List<Route> takeRoutes(int maxCount) {
        List<Route> taken = new ArrayList<>();
        while (hasNextRoute() && taken.size() < maxCount) {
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

    /**
     * Sorts the routes of one source at a time, since sorting all would stall the controller. Routes between the same domains
     * are adjacent, so that they share messages.
     */
    private boolean hasNextRoute() {
        while (remainingRoutes.isEmpty() && !remainingSources.isEmpty()) {
            int source = remainingSources.remove().number;
            routes.copyRoutesInDomain(source).stream()
                    .filter(route -> route.getSourceDomain() == source && isAuditable(route))
                    .sorted(Comparator.comparingInt(route -> route.domains[route.links.length]))
                    .forEach(remainingRoutes::add);
        }
        return !remainingRoutes.isEmpty();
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
