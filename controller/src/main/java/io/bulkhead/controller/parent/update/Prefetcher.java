package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hides the cache misses of a pass over a storm's flows. A miss takes about 200 ns, and those of one flow depend on each other.
 * A short loop that follows one reference of many flows lets them overlap. See journal/flat-work.md.
 */
final class Prefetcher {
    private static final int PARTITION_SIZE = 32;

    /** The flows of this many paths fit in a core's second-level cache. */
    private static final int MAX_PATH_COUNT = 128;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long checksum;

    private final Flow[] flows = new Flow[PARTITION_SIZE];

    private Prefetcher() {}

    /** Runs {@code action} for each of {@code items}, in order, with the result of {@code findFlow}. It skips an item without a flow. */
    static <T> void forEach(List<T> items, Function<T, @Nullable Flow> findFlow, BiConsumer<T, Flow> action) {
        if (items.isEmpty()) {
            return;
        }
        Prefetcher prefetcher = new Prefetcher();
        int[] indexes = new int[PARTITION_SIZE];
        for (int next = 0; next < items.size(); ) {
            int count = 0;
            for (; count < PARTITION_SIZE && next < items.size(); next++) {
                Flow flow = findFlow.apply(items.get(next));
                if (flow != null) {
                    indexes[count] = next;
                    prefetcher.flows[count++] = flow;
                }
            }
            prefetcher.loadFlows(count);
            for (int index = 0; index < count; index++) {
                action.accept(items.get(indexes[index]), prefetcher.flows[index]);
            }
        }
    }

    /** Loads the flows and the updates of a few {@code demands}. */
    static void loadDemands(List<FlowDemand> demands) {
        Prefetcher prefetcher = new Prefetcher();
        int count = Math.min(demands.size(), PARTITION_SIZE);
        for (int index = 0; index < count; index++) {
            Update update = demands.get(index).update;
            prefetcher.flows[index] = demands.get(index).flow;
            prefetcher.checksum += update == null ? 0 : update.minProofNs + update.newPaths.size();
        }
        prefetcher.loadFlows(count);
    }

    /** As {@link #forEach}, for routes and the flows of their first paths. */
    static void forEachRoute(List<Route> routes, Consumer<Route> action) {
        Prefetcher prefetcher = new Prefetcher();
        List<Path> paths = new ArrayList<>(PARTITION_SIZE);
        for (int start = 0, end = 0; start < routes.size(); start = end) {
            paths.clear();
            for (int index = start; index < Math.min(routes.size(), start + PARTITION_SIZE); index++) {
                Route route = routes.get(index);
                prefetcher.checksum += route.paths.size() + route.links.length + route.domains.length;
            }
            for (; end < routes.size() && end - start < PARTITION_SIZE && paths.size() < MAX_PATH_COUNT; end++) {
                Route route = routes.get(end);
                // A liar can name a large route again and again, which must cost no more than a small one.
                for (int index = 0; route.isInUse() && index < Math.min(route.paths.size(), PARTITION_SIZE); index++) {
                    paths.add(route.paths.get(index));
                }
            }
            for (List<Path> partition : Lists.partition(paths, PARTITION_SIZE)) {
                for (int index = 0; index < partition.size(); index++) {
                    prefetcher.flows[index] = partition.get(index).flow;
                    prefetcher.checksum += partition.get(index).getRecord().getSharedSrlgsCount();
                }
                prefetcher.loadFlows(partition.size());
            }
            routes.subList(start, end).forEach(action);
        }
    }

    /** Reads a field from each cache line of a flow, its task, its paths and their routes. */
    private void loadFlows(int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += flows[index].key + flows[index].getPriority() + (flows[index].getGroup() == null ? 0 : 1);
        }
        for (int index = 0; index < count; index++) {
            Flow flow = flows[index];
            FlowTask task = FlowTask.of(flow);
            sum += task.demandedNs + task.dampedUntilNs + (task.update == null ? 0 : 1);
            sum += flow.source.getDomain()
                    + flow.destination.getDomain()
                    + flow.copyHeldPaths().size()
                    + flow.getSpec().getBandwidthKbps();
        }
        for (int index = 0; index < count; index++) {
            sum += sumVersions(flows[index].copyHeldPaths());
        }
        for (int index = 0; index < count; index++) {
            sum += loadRoutes(flows[index].copyHeldPaths());
        }
        checksum += sum;
    }

    private static long sumVersions(List<Path> paths) {
        long sum = 0;
        for (int index = 0; index < paths.size(); index++) {
            sum += paths.get(index).version;
        }
        return sum;
    }

    private static long loadRoutes(List<Path> paths) {
        long sum = 0;
        for (int index = 0; index < paths.size(); index++) {
            Path path = paths.get(index);
            Route route = path.route;

            if (route != null) {
                sum += route.label + route.getVerifiedNs() + (route.getImpairment() == null ? 0 : 1);
            }
        }
        return sum;
    }
}
