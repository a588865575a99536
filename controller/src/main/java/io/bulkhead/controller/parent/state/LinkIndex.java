package io.bulkhead.controller.parent.state;

import java.util.ArrayList;
import java.util.List;

/** The routes on each directed boundary link. A removed route stays listed until such routes are the majority. */
final class LinkIndex {
    private final List<List<Route>> routesByLink = new ArrayList<>();
    private final int[] removedCounts;

    LinkIndex(int directedLinkCount) {
        removedCounts = new int[directedLinkCount];
        for (int link = 0; link < directedLinkCount; link++) {
            routesByLink.add(new ArrayList<>());
        }
    }

    void add(Route route) {
        for (int link : route.links) {
            routesByLink.get(link).add(route);
        }
    }

    void onRemoved(Route route) {
        for (int link : route.links) {
            if (++removedCounts[link] > routesByLink.get(link).size() / 2) {
                routesByLink.set(link, copyRoutes(link));
                removedCounts[link] = 0;
            }
        }
    }

    List<Route> copyRoutes(int directedLink) {
        List<Route> routes = new ArrayList<>(routesByLink.get(directedLink));
        routes.removeIf(Route::isRemoved);
        return routes;
    }
}
