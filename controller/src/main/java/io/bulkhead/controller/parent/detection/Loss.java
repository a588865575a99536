package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.state.Route;
import java.util.function.IntPredicate;

/**
 * Packets that passed observer {@code fromIndex} of a route and have not reached observer {@code toIndex}. Observer 0
 * counts what leaves the source domain, and observer {@code i} what enters {@code route.domains[i]}.
 *
 * @param overtakenCount the missing packets that a probe has overtaken. Each count is a lower bound.
 * @param timedOutCount those, and the ones that have exceeded the short timeout
 * @param overdueCount the overtaken packets, and those that have exceeded the timeout of their class
 * @param sentCount the packets that were sent in the interval of those counts
 * @param startNs when the counts that prove it began
 * @param endNs when they ended
 */
record Loss(
        Kind kind,
        int fromIndex,
        int toIndex,
        long overtakenCount,
        long timedOutCount,
        long overdueCount,
        long sentCount,
        long startNs,
        long endNs) {
    static final int MIN_CONFIRMED_COUNT = 3;

    enum Kind {
        /** Some packets arrive, and others keep being lost. */
        STEADY,
        /** No more packets have arrived lately than probes were sent. */
        NEARLY_TOTAL,
        /** Nothing has arrived but probes. */
        TOTAL
    }

    /** What shows that the packets are lost. */
    enum Evidence {
        /** Only the short timeout, across a domain that cannot say whether it still has them. */
        LATE,
        /** The timeout of their class. A stalled switch or a starved queue may still deliver them. */
        OVERDUE,
        /** A probe has overtaken them, or every switch on their way has since answered pings with empty queues. */
        PROVEN
    }

    /** Returns whether at least a quarter of {@link #sentCount} are lost. */
    boolean isHeavy() {
        return 4 * getLostCount() >= sentCount;
    }

    long getLostCount() {
        return Math.max(timedOutCount, overdueCount);
    }

    /** {@code isPinged} says that the short timeout has run only while every domain between the observers answered pings. */
    Evidence getEvidence(boolean isPinged) {
        long minCount = Math.min(getLostCount(), MIN_CONFIRMED_COUNT);
        if ((isPinged ? timedOutCount : overtakenCount) >= minCount) {
            return Evidence.PROVEN;
        }
        return overdueCount >= minCount ? Evidence.OVERDUE : Evidence.LATE;
    }

    /** Returns whether the loss counts by itself, and not only together with those of other routes. */
    boolean isConfirmed() {
        return getLostCount() >= MIN_CONFIRMED_COUNT;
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
