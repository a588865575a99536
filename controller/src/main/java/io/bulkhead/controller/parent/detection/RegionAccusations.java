package io.bulkhead.controller.parent.detection;

import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.LossNotice;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Gives a region the chance to contain a lossy domain of its own, before the whole region becomes suspect. The region
 * cannot do that unaided: a loss in the last domain of its leg shows only in the next region's counters.
 */
final class RegionAccusations {
    /** For an accusation to reach the region, and its holds from before to be used up. */
    private static final long GRACE_NS = 300 * Timing.MS;

    /** Less than a suspicion lasts, so that a domain whose suspicion has lapsed is its region's matter again. */
    private static final long MEMORY_NS = 20_000 * Timing.MS;

    /** {@code isSecond} if a leg that the region offered after the first accusation has lost packets too. */
    private record Accusation(long timeNs, boolean isSecond) {}

    private final Children children;
    private final Int2ObjectMap<Accusation> accusationsByRegion = new Int2ObjectOpenHashMap<>();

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
     * not if {@code route}, the latest of them, crosses it on a leg that it offered after a second accusation. After
     * the first, a region that cannot tell its domains apart may have avoided the wrong one.
     */
    boolean excuseRegion(int domain, Route route, long nowNs) {
        Child child = children.getChild(domain);
        if (!child.isRegion) {
            return false;
        }
        if (child.getSession() != null) {
            child.getSession().getOutbox().setIsAccused(true);
        }
        boolean isTransit = route.getSourceDomain() != domain && route.domains[route.links.length] != domain;
        Accusation accusation = accusationsByRegion.get(domain);
        boolean isRemembered = accusation != null && nowNs - accusation.timeNs() < MEMORY_NS;
        if (isRemembered && (!isTransit || route.createdNs - accusation.timeNs() < GRACE_NS)) {
            return true;
        }
        if (isRemembered && accusation.isSecond()) {
            return false;
        }
        accusationsByRegion.put(domain, new Accusation(nowNs, isRemembered));
        return true;
    }
}
