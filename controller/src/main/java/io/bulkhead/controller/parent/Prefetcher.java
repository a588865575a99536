package io.bulkhead.controller.parent;

import io.bulkhead.protocol.IngressStatus;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.routing.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads the objects of the next few items into the CPU's cache before they are processed. It changes nothing.
 *
 * <p>In a storm the controller's thread mostly waits for memory: each item leads to a chain of objects that are not cached.
 * Following one link of many chains in a tight loop lets those misses overlap. See journal/parent-speed.md.
 */
final class Prefetcher {
    /** The objects of this many items fit in the second-level cache. */
    private static final int CHUNK_SIZE = 64;

    @SuppressWarnings("UnusedVariable") // Only written: see keepValue.
    private static long sink;

    private Prefetcher() {}

    /** Runs {@code action} on each item, after {@code loader} has seen its chunk. Neither may change {@code items}. */
    static <T> void processItems(List<T> items, Consumer<List<T>> loader, Consumer<T> action) {
        for (int start = 0; start < items.size(); start += CHUNK_SIZE) {
            int end = Math.min(items.size(), start + CHUNK_SIZE);
            loader.accept(items.subList(start, end));
            for (int index = start; index < end; index++) {
                action.accept(items.get(index));
            }
        }
    }

    /** Loads flows with their paths. */
    static void loadFlows(List<Flow> flows) {
        long sum = 0;
        for (Flow flow : flows) {
            // A flow spans several cache lines.
            sum += flow.key + flow.dampedUntilNs + flow.generation + (flow.update == null ? 1 : 0);
        }
        for (Flow flow : flows) {
            sum += flow.paths.size()
                    + flow.offeredPaths.size()
                    + flow.source.getDomain()
                    + flow.destination.getDomain();
        }
        List<Path> paths = new ArrayList<>(2 * flows.size());
        for (Flow flow : flows) {

            addPaths(paths, flow.paths);
            addPaths(paths, flow.offeredPaths);
        }
        loadPaths(paths);
        keepValue(sum);
    }

    /** Loads updates with their flows and new paths. */
    static void loadUpdates(List<Update> updates) {
        List<Flow> flows = new ArrayList<>(updates.size());
        for (Update update : updates) {
            flows.add(update.flow);
        }
        List<Path> paths = new ArrayList<>(updates.size());
        for (Update update : updates) {
            addPaths(paths, update.newPaths);
        }
        loadPaths(paths);
        loadFlows(flows);
    }

    /** Loads {@code statuses} and the flows that they are for. */
    static void loadStatuses(List<IngressStatus> statuses, FlowTable table) {
        loadFlows(findFlows(statuses, table));
        long sum = 0;
        for (IngressStatus status : statuses) {
            sum += status.getPathsCount() == 0 ? 0 : status.getPaths(0).getVersion();
        }
        keepValue(sum);
    }

    /** Loads the flows that use {@code routes}. */
    static void loadRoutes(List<Route> routes) {
        long sum = 0;
        List<Path> paths = new ArrayList<>();
        for (Route route : routes) {
            sum += route.links.length + route.domains.length;
            addPaths(paths, route.paths);
        }
        List<Flow> flows = new ArrayList<>(paths.size());
        for (Path path : paths) {
            flows.add(path.flow);
        }
        loadFlows(flows);
        keepValue(sum);
    }

    /** Loads updates with the results of their searches, which another core has written. */
    static void loadSteps(List<Update> updates) {
        loadUpdates(updates);
        long sum = 0;
        List<PathRecord> records = new ArrayList<>(updates.size());
        List<Step.DomainRequest> requests = new ArrayList<>();
        for (Update update : updates) {
            sum += update.heldLinks.length + update.domains.length();
            if (update.step instanceof Step.Ask ask) {
                sum += ask.directedLinks().length + ask.domains().length();
                requests.addAll(ask.requests());
            } else if (update.step instanceof Step.Agreed agreed) {
                records.addAll(agreed.newPaths());
            }
        }
        for (Step.DomainRequest request : requests) {
            sum += request.domain();
        }
        for (PathRecord record : records) {
            sum += record.getSharedSrlgsCount() + record.getRoute().getEndpoint();
        }
        for (PathRecord record : records) {
            sum += record.getRoute().getLinksCount() + record.getRoute().getLegIdsCount();
        }
        keepValue(sum);
    }

    private static List<Flow> findFlows(List<IngressStatus> statuses, FlowTable table) {
        long[] keys = new long[statuses.size()];
        Arrays.setAll(keys, index -> statuses.get(index).getFlowKey());
        List<Flow> flows = new ArrayList<>(keys.length);
        for (long key : keys) {
            Flow flow = table.findByKey(key);
            if (flow != null) {
                flows.add(flow);
            }
        }
        return flows;
    }

    private static void addPaths(List<Path> target, List<Path> paths) {
        for (int index = 0; index < paths.size(); index++) {
            target.add(paths.get(index));
        }
    }

    private static void loadPaths(List<Path> paths) {
        long sum = 0;
        for (Path path : paths) {
            sum += path.version;
        }
        for (Path path : paths) {
            sum += path.route == null ? 0 : path.route.label;
        }
        keepValue(sum);
    }

    /** Keeps the compiler from removing the loads that produced {@code value}. */
    private static void keepValue(long value) {
        sink = value;
    }
}
