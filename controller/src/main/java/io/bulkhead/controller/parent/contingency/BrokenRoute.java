package io.bulkhead.controller.parent.contingency;

import io.bulkhead.controller.parent.state.Route;

/** A route of the paths that a risk would break. It has all that an admission reads, which saves cache misses. */
final class BrokenRoute {
    final Route route;
    final int label;
    final int[] links;

    /** None if only first legs break. */
    final long participants;

    /** The bandwidth of the plannable entries on it. */
    long loadKbps;

    BrokenRoute(Route route, long participants) {
        this.route = route;
        this.participants = participants;
        label = route.label;
        links = route.links.clone();
    }
}
