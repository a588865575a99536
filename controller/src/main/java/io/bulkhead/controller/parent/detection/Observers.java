package io.bulkhead.controller.parent.detection;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.RouteCounters;
import io.bulkhead.protocol.TrustState;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;

/** Maps the counters that a child reports to the observers of a route, which {@link Loss} defines. */
final class Observers {
    /** Keeps products and differences of a liar's counts from overflowing. */
    private static final long MAX_COUNT = 1L << 50;

    /** Receives one counter. {@code exit} is the directed link that leaves by the counter's port. */
    interface CounterConsumer {
        void accept(int routeLabel, int exit, long packetCount);
    }

    /** As {@link CounterConsumer}, with what the caller keeps for the route in place of its label. */
    interface SelectedCounterConsumer<T> {
        void accept(T route, int exit, long packetCount);
    }

    private Observers() {}

    /** Skips counters at ports that are not {@code domain}'s own. */
    static void forEachCounter(
            BoundaryTopology topology, int domain, RouteCounters counters, CounterConsumer consumer) {
        int count = countCounters(counters);
        for (int index = 0; index < count; index++) {
            int exit = topology.findExit(domain, counters.getPorts(index));
            if (exit >= 0) {
                consumer.accept(counters.getRouteLabels(index), exit, getPacketCount(counters, index));
            }
        }
    }

    /** As {@link #forEachCounter}, for the few counters whose labels are keys of {@code routesByLabel}. */
    static <T> void forEachSelectedCounter(
            BoundaryTopology topology,
            int domain,
            RouteCounters counters,
            Int2ObjectMap<T> routesByLabel,
            SelectedCounterConsumer<T> consumer) {
        int count = routesByLabel.isEmpty() ? 0 : countCounters(counters);
        for (int index = 0; index < count; index++) {
            T route = routesByLabel.get(counters.getRouteLabels(index));
            int exit = route == null ? -1 : topology.findExit(domain, counters.getPorts(index));
            if (route != null && exit >= 0) {
                consumer.accept(route, exit, getPacketCount(counters, index));
            }
        }
    }

    private static int countCounters(RouteCounters counters) {
        return Ints.min(counters.getRouteLabelsCount(), counters.getPortsCount(), counters.getPacketCountsCount());
    }

    private static long getPacketCount(RouteCounters counters, int index) {
        return Longs.constrainToRange(counters.getPacketCounts(index), 0, MAX_COUNT);
    }

    /**
     * Returns the domains whose queues are between two observers. A region may count behind its first domain, if that has
     * no session or is not trusted.
     */
    static int[] listQueueingDomains(Children children, Route route, int fromIndex, int toIndex) {
        Child observer = children.getChild(route.domains[toIndex]);
        boolean mayCountLate = observer.isRegion
                && observer.getMembers().stream()
                        .anyMatch(member -> member.getStatus().getState() != TrustState.HEALTHY);
        return Arrays.copyOfRange(route.domains, fromIndex, mayCountLate ? toIndex + 1 : toIndex);
    }

    /** Returns -1 if there is none, or two: a route that returns by the link that it left by has two under one name. */
    static int findIndex(int[] links, int exit) {
        int observerIndex = links.length > 0 && links[0] == exit ? 0 : -1;
        for (int index = 0; index < links.length; index++) {
            if ((links[index] ^ 1) == exit) {
                if (observerIndex >= 0) {
                    return -1;
                }
                observerIndex = index + 1;
            }
        }
        return observerIndex;
    }

    /** The inverse of {@link #findIndex}. Returns -1 for an observer that has no name of its own. */
    static int findExit(int[] links, int observerIndex) {
        if (links.length == 0) {
            return -1;
        }
        int exit = observerIndex == 0 ? links[0] : links[observerIndex - 1] ^ 1;
        return findIndex(links, exit) == observerIndex ? exit : -1;
    }
}
