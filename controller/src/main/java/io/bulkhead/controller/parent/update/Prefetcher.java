package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Hides the cache misses of a pass over a storm's flows. A miss takes about 200 ns, and those of one flow depend on each other.
 * A short loop that follows one reference of many flows lets them overlap. See journal/flat-work.md.
 */
final class Prefetcher {
    private static final int PARTITION_SIZE = 32;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long checksum;

    private final Flow[] flows = new Flow[PARTITION_SIZE];

    private Prefetcher() {}

    /** Runs {@code action} for each of {@code items}, in order. {@code getFlow} should read only fields of the item. */
    static <T> void forEach(List<T> items, Function<T, Flow> getFlow, Consumer<T> action) {
        Prefetcher prefetcher = new Prefetcher();
        for (int start = 0; start < items.size(); start += PARTITION_SIZE) {
            int count = Math.min(PARTITION_SIZE, items.size() - start);
            for (int index = 0; index < count; index++) {
                prefetcher.flows[index] = getFlow.apply(items.get(start + index));
            }
            prefetcher.loadFlows(count);
            for (int index = 0; index < count; index++) {
                action.accept(items.get(start + index));
            }
        }
    }

    /** As {@link #forEach}, for routes. Most have one path, and it loads only the flow of the first. */
    static void forEachRoute(List<Route> routes, Consumer<Route> action) {
        Prefetcher prefetcher = new Prefetcher();
        for (List<Route> partition : Lists.partition(routes, PARTITION_SIZE)) {
            for (Route route : partition) {
                prefetcher.checksum += route.paths.size() + route.links.length + route.record.getLabel();
            }
            int count = 0;
            for (Route route : partition) {
                if (!route.paths.isEmpty()) {
                    prefetcher.flows[count++] = route.paths.get(0).flow;
                }
            }
            prefetcher.loadFlows(count);
            partition.forEach(action);
        }
    }

    /** Reads a field from each cache line of a flow, its task and its paths. */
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
                    + flow.getPaths().size()
                    + flow.getSpec().getBandwidthKbps();
        }
        for (int index = 0; index < count; index++) {
            sum += flows[index].findHeldPath(0) == null ? 0 : 1;
        }
        for (int index = 0; index < count; index++) {
            for (Path path : flows[index].getPaths()) {
                sum += path.findImpairment() == null ? 0 : 1;
            }
        }
        checksum = sum;
    }
}
