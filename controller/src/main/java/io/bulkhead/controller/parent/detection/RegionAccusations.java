package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.LossNotice;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Gives a region the chance to contain a lossy domain of its own, before the whole region becomes suspect. The region
 * cannot do that unaided: a loss in the last domain of its leg shows only in the next region's counters.
 */
final class RegionAccusations {
    /** For an accusation to reach the region, and its holds from before to be used up. */
    private static final long GRACE_NS = 300 * Timing.MS;

    /** Less than a suspicion lasts, so that a domain whose suspicion has lapsed is its region's matter again. */
    private static final long MEMORY_NS = 20_000 * Timing.MS;

    private final Children children;
    private final Int2LongMap accusationTimesNs = new Int2LongOpenHashMap();

    RegionAccusations(Children children) {
        this.children = children;
    }

    /** Tells each region from {@code route.domains[fromIndex]} to {@code domains[toIndex]} of a loss between those two. */
    void reportLoss(Route route, int fromIndex, int toIndex, boolean isPartial) {
        for (int index = fromIndex; index <= toIndex; index++) {
            Child child = children.getChild(route.domains[index]);
            if (child.isRegion && child.getSession() != null) {
                LossNotice.Builder notice = child.getSession()
                        .getOutbox()
                        .addLossesBuilder()
                        .setRouteLabel(route.label)
                        .setIsPartial(isPartial);
                if (toIndex == fromIndex + 1) {
                    notice.setObserverPort(route.getPort(fromIndex));
                }
            }
        }
    }

    /**
     * Returns whether {@code domain}, the only possible culprit of some losses, is a region that may still be honest. It is
     * not if {@code route}, the latest of them, crosses it on a leg that it offered after an accusation.
     */
    boolean excuseRegion(int domain, Route route, long nowNs) {
        Child child = children.getChild(domain);
        if (!child.isRegion) {
            return false;
        }
        if (nowNs - accusationTimesNs.getOrDefault(domain, nowNs - MEMORY_NS) >= MEMORY_NS) {
            accusationTimesNs.put(domain, nowNs);
        }
        if (child.getSession() != null) {
            child.getSession().getOutbox().setIsAccused(true);
        }
        boolean isTransit = route.getSourceDomain() != domain && route.domains[route.links.length] != domain;
        return !isTransit || route.createdNs - accusationTimesNs.get(domain) < GRACE_NS;
    }
}
