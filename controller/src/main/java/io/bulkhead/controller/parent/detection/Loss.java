package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import java.util.function.IntPredicate;

/**
 * Packets that passed observer {@code fromIndex} of a route and will never reach observer {@code toIndex}. Observer 0
 * counts what leaves the source domain, and observer {@code i} what enters {@code route.domains[i]}.
 *
 * @param lostCount a lower bound
 * @param startNs when the counts that prove it began
 * @param endNs when they ended
 */
record Loss(Kind kind, int fromIndex, int toIndex, long lostCount, long startNs, long endNs) {
    static final int MIN_CONFIRMED_COUNT = 3;

    enum Kind {
        /** Some packets arrive, and others keep being lost. */
        STEADY,
        /** No more packets have arrived lately than probes were sent. */
        NEARLY_TOTAL,
        /** Nothing has arrived but probes. */
        TOTAL
    }

    /** Returns whether the loss counts by itself, and not only together with those of other routes. */
    boolean isConfirmed() {
        return lostCount >= MIN_CONFIRMED_COUNT;
    }

    /** Returns whether the packets were lost in or next to a transit domain of {@code route} that matches. */
    boolean spansTransitDomain(Route route, IntPredicate predicate) {
        for (int index = Math.max(1, fromIndex); index <= Math.min(toIndex, route.links.length - 1); index++) {
            if (predicate.test(route.domains[index])) {
                return true;
            }
        }
        return false;
    }
}
