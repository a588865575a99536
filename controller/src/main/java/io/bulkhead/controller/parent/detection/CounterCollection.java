package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.protocol.RouteCounters;
import java.util.Arrays;

/** Counts the counters that each child sends in a round, to bound them and to tell when all have come. */
final class CounterCollection {
    private final Children children;
    private final int[] counterCounts;

    /** By domain: its count in the latest round that waited for its whole time. */
    private final int[] expectedCounts;

    private int expectedRouteCount;

    CounterCollection(Children children, int domainCount) {
        this.children = children;
        counterCounts = new int[domainCount];
        expectedCounts = new int[domainCount];
    }

    void requestCounters(long roundNumber) {
        Arrays.fill(counterCounts, 0);
        for (Child child : children.getAll()) {
            if (child.getSession() != null) {
                child.getSession()
                        .getOutbox()
                        .getCounterRequestBuilder()
                        .setRound(roundNumber)
                        .setIsSweep(true);
            }
        }
    }

    /** Returns false for a child that has sent many more counters than there are routes, as no honest one does. */
    boolean admitCounters(Child child, RouteCounters counters, int routeCount) {
        if (counterCounts[child.number] > 4 * routeCount) {
            return false;
        }
        counterCounts[child.number] += Math.max(1, counters.getRouteLabelsCount());
        return true;
    }

    void expectPresentCounts(int routeCount) {
        expectedRouteCount = routeCount;
        System.arraycopy(counterCounts, 0, expectedCounts, 0, counterCounts.length);
    }

    /** Allows for the routes that were added or removed meanwhile. A child can delay the result, but not hasten it. */
    boolean isComplete(int routeCount) {
        if (routeCount > expectedRouteCount + expectedRouteCount / 32) {
            return false;
        }
        for (Child child : children.getAll()) {
            int expectedCount = expectedCounts[child.number];
            if (child.getSession() != null && counterCounts[child.number] < expectedCount - expectedCount / 32) {
                return false;
            }
        }
        return true;
    }
}
