package io.bulkhead.controller.parent.update;

import com.google.common.collect.Lists;
import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.controller.parent.state.Path;
import io.bulkhead.controller.parent.state.Route;
import io.bulkhead.protocol.IngressStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hides the cache misses of a pass over a storm's flows. A miss takes about 300 ns, and those of one flow depend on each other.
 * A short loop that follows one reference of many flows lets them overlap. See journal/prefetching.md.
 */
final class Prefetcher {
    static final int PARTITION_SIZE = 32;

    /** The flows of this many paths fit in a core's second-level cache. */
    private static final int MAX_PATH_COUNT = 128;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private long checksum;

    private final Flow[] flows = new Flow[PARTITION_SIZE];

    /** The held paths of {@link #flows}, as far as they fit. */
    private final Path[] heldPaths = new Path[4 * PARTITION_SIZE];

    private Prefetcher() {}

    /** Runs {@code action} for each of {@code flows}, in order. */
    static void forEachFlow(List<Flow> flows, Consumer<Flow> action) {
        forEachPartition(flows, (prefetcher, partition) -> {
            partition.toArray(prefetcher.flows);
            prefetcher.loadFlows(partition.size());
            partition.forEach(action);
        });
    }

    /** As {@link #forEachFlow}, for updates and their flows. */
    static void forEachUpdate(List<Update> updates, Consumer<Update> action) {
        forEachPartition(updates, (prefetcher, partition) -> {
            prefetcher.loadUpdates(partition.toArray(new Update[0]));
            partition.forEach(action);
        });
    }

    /** As {@link #forEachFlow}, for statuses and their directions. It skips a status whose key is not in {@code table}. */
    static void forEachStatus(List<IngressStatus> statuses, FlowTable table, BiConsumer<IngressStatus, Flow> action) {
        forEachPartition(statuses, (prefetcher, partition) -> {
            IngressStatus[] known = partition.toArray(new IngressStatus[0]);
            int count = prefetcher.loadStatuses(known, table);
            for (int index = 0; index < count; index++) {
                action.accept(known[index], prefetcher.flows[index]);
            }
        });
    }

    private static <T> void forEachPartition(List<T> items, BiConsumer<Prefetcher, List<T>> action) {
        if (!items.isEmpty()) {
            Prefetcher prefetcher = new Prefetcher();
            Lists.partition(items, PARTITION_SIZE).forEach(partition -> action.accept(prefetcher, partition));
        }
    }

    /** Loads the flows and the updates of a few {@code demands}. */
    static void loadDemands(List<FlowDemand> demands) {
        Prefetcher prefetcher = new Prefetcher();
        int count = Math.min(demands.size(), PARTITION_SIZE);
        for (int index = 0; index < count; index++) {
            Update update = demands.get(index).update;
            prefetcher.flows[index] = demands.get(index).flow;
            prefetcher.checksum += update == null ? 0 : sumFields(update);
        }
        prefetcher.loadFlows(count);
    }

    /** As {@link #forEachFlow}, for routes and the flows of their first paths. */
    static void forEachRoute(List<Route> routes, Consumer<Route> action) {
        forEachPartition(routes, (prefetcher, partition) -> {
            Route[] loaded = partition.toArray(new Route[0]);
            prefetcher.loadRoutes(loaded);
            List<Path> paths = new ArrayList<>(PARTITION_SIZE);
            for (int start = 0, end = 0; start < loaded.length; start = end) {
                paths.clear();
                for (; end < loaded.length && paths.size() < MAX_PATH_COUNT; end++) {
                    Route route = loaded[end];
                    // A liar can name a large route again and again, which must cost no more than a small one.
                    if (route.isInUse()) {
                        paths.addAll(route.paths.subList(0, Math.min(route.paths.size(), PARTITION_SIZE)));
                    }
                }
                Lists.partition(paths, PARTITION_SIZE).forEach(prefetcher::loadFlowsOfPaths);
                partition.subList(start, end).forEach(action);
            }
        });
    }

    private void loadRoutes(Route[] routes) {
        long sum = 0;
        for (Route route : routes) {
            sum += sumFields(route);
        }
        for (Route route : routes) {
            sum += route.paths.size()
                    + route.links.length
                    + route.domains.length
                    + route.getFlowLimits().rateKbps()
                    + route.getRecord().getLabel()
                    + route.getFirstHopIndex();
        }
        checksum += sum;
    }

    private void loadFlowsOfPaths(List<Path> partition) {
        Path[] paths = partition.toArray(new Path[0]);
        for (int index = 0; index < paths.length; index++) {
            flows[index] = paths[index].flow;
        }
        loadFlows(paths.length);
        long sum = 0;
        for (Path path : paths) {
            sum += path.getRecord().getSharedSrlgsCount();
        }
        checksum += sum;
    }

    private void loadUpdates(Update[] updates) {
        long sum = 0;
        for (int index = 0; index < updates.length; index++) {
            sum += sumFields(updates[index]);
            flows[index] = updates[index].flow;
        }
        for (Update update : updates) {
            sum += update.newPaths.size() + update.demand.getTotalChargeNs() + update.demand.queuedNs;
        }
        for (Update update : updates) {
            sum += update.newPaths.isEmpty() ? 0 : update.newPaths.get(0).version;
        }
        checksum += sum;
        loadFlows(updates.length);
    }

    /** Moves the statuses of known directions to the start of {@code statuses}, and returns their number. */
    private int loadStatuses(IngressStatus[] statuses, FlowTable table) {
        long sum = 0;
        for (IngressStatus status : statuses) {
            sum += status.getFlowKey() + status.getPathsCount();
        }
        for (IngressStatus status : statuses) {
            sum += status.getPathsCount() == 0 ? 0 : status.getPaths(0).getVersion();
        }
        int count = 0;
        for (IngressStatus status : statuses) {
            Flow flow = table.findByKey(status.getFlowKey());
            if (flow != null) {
                statuses[count] = status;
                flows[count++] = flow;
            }
        }
        loadFlows(count);
        for (int index = 0; index < count; index++) {
            List<Path> keptPaths = FlowTask.of(flows[index]).keptPaths;
            sum += keptPaths == null ? 0 : keptPaths.size();
        }
        checksum += sum;
        return count;
    }

    /** Loads the first {@code count} of {@link #flows}, with their tasks, their paths and those paths' routes. */
    private void loadFlows(int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += sumFields(flows[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += sumFields(FlowTask.of(flows[index]));
        }
        for (int index = 0; index < count; index++) {
            Flow flow = flows[index];
            sum += flow.source.getDomain()
                    + flow.destination.getDomain()
                    + flow.copyHeldPaths().size()
                    + flow.getPaths().size()
                    + flow.getSpec().getBandwidthKbps();
        }
        int pathCount = 0;
        for (int index = 0; index < count; index++) {
            List<Path> paths = flows[index].copyHeldPaths();
            for (int pathIndex = 0; pathIndex < paths.size() && pathCount < heldPaths.length; pathIndex++) {
                heldPaths[pathCount++] = paths.get(pathIndex);
            }
        }
        for (int index = 0; index < pathCount; index++) {
            Path path = heldPaths[index];
            sum += path.getValidity().ordinal() + path.getRecord().getLatencyUs();
            sum += path.route == null ? 0 : sumFields(path.route);
        }
        for (int index = 0; index < pathCount; index++) {
            Route route = heldPaths[index].route;
            sum += route == null ? 0 : route.links.length + route.domains.length;
        }
        checksum += sum;
    }

    // Each of these reads a field from every cache line of its object.

    private static long sumFields(Flow flow) {
        return flow.key + flow.getOfferedRevision() + countNull(flow.getSpec()) + countNull(flow.getCause());
    }

    private static long sumFields(FlowTask task) {
        return task.generation + task.pausedUntilNs + countNull(task.demand) + countNull(task.deferredStatus);
    }

    private static long sumFields(Update update) {
        return update.generation + update.overdueSearchNs + countNull(update.task) + countNull(update.getPhase());
    }

    private static long sumFields(Route route) {
        return route.label + route.getVerifiedNs() + route.getProbeCount() + countNull(route.getMeasurement());
    }

    private static int countNull(@Nullable Object field) {
        return field == null ? 1 : 0;
    }
}
