package io.bulkhead.controller.parent.state;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Overlaps the cache misses of a pass over a storm's routes. See journal/prefetching.md. */
public final class RoutePrefetcher {
    private static final int PARTITION_SIZE = 32;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long checksum;

    /** Runs {@code action} for each of {@code items}, in order, once the result of {@code getRoute} is in the cache. */
    public <T> void forEachItem(List<T> items, Function<T, Route> getRoute, Consumer<T> action) {
        for (List<T> partition : Lists.partition(items, PARTITION_SIZE)) {
            loadRoutes(Lists.transform(partition, getRoute::apply).toArray(new Route[0]));
            partition.forEach(action);
        }
    }

    public void loadRoutes(Route[] routes) {
        long sum = 0;
        for (Route route : routes) {
            sum += sumFields(route);
        }
        for (Route route : routes) {
            sum += route.paths.size()
                    + route.links.length
                    + route.domains.length
                    + route.flowLimits.rateKbps()
                    + route.record.getLabel()
                    + route.getFirstHopIndex();
        }
        checksum += sum;
    }

    /** Reads a field from each cache line. */
    public static long sumFields(Route route) {
        return route.label + route.getVerifiedNs() + route.getProbeCount() + (route.impairment == null ? 0 : 1);
    }
}
