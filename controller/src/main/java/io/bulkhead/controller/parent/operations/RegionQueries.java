package io.bulkhead.controller.parent.operations;

import io.bulkhead.controller.Environment;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.Children;
import io.bulkhead.controller.parent.state.Timing;
import io.bulkhead.protocol.Element;
import io.bulkhead.protocol.Footprint;
import io.bulkhead.protocol.LeaderMessage;
import io.bulkhead.protocol.OperationQuery;
import io.bulkhead.protocol.RegionQuery;
import io.bulkhead.protocol.Scope;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Puts operators' queries to a group's regions. A reply is untrusted, and empty if none came in time. */
public final class RegionQueries {
    /** Each tier waits less than the one above, which must still hear its answer. */
    private static final long TOP_TIMEOUT_NS = 2_500 * Timing.MS;

    private static final long TIMEOUT_STEP_NS = 400 * Timing.MS;

    private record Query(Child region, long sentNs, Consumer<LeaderMessage> onReply) {}

    private final Environment environment;
    private final BoundaryTopology topology;
    private final List<Child> regions;
    private final long timeoutNs;
    private final Long2ObjectLinkedOpenHashMap<Query> queriesById = new Long2ObjectLinkedOpenHashMap<>();
    private long lastRequestId;

    RegionQueries(Environment environment, BoundaryTopology topology, Children children) {
        this.environment = environment;
        this.topology = topology;
        regions = children.getAll().stream().filter(child -> child.isRegion).toList();
        timeoutNs = getTimeoutNs(topology);
    }

    public static long getTimeoutNs(BoundaryTopology topology) {
        return TOP_TIMEOUT_NS - topology.getInventory().getDepth() * TIMEOUT_STEP_NS;
    }

    List<Child> getRegions() {
        return regions;
    }

    /** Returns the regions that may have a part of {@code scope}. No other has a say in its drain. */
    List<Child> selectRegions(Scope scope) {
        Element element = scope.getElement();
        List<String> domainIds = Stream.concat(
                        scope.getFootprintsList().stream().map(Footprint::getDomain),
                        element.getKind() == Element.Kind.DOMAIN ? Stream.of(element.getId()) : Stream.empty())
                .toList();
        boolean isOwnLink = element.getKind() == Element.Kind.LINK
                && topology.getInventory().getBoundaryLinksList().stream()
                        .anyMatch(link -> link.getId().equals(element.getId()));
        if (domainIds.isEmpty() && !isOwnLink) {
            return regions;
        }
        return regions.stream()
                .filter(region -> domainIds.contains(region.id)
                        || Objects.requireNonNull(topology.findDomain(region.id)).getMemberDomainsList().stream()
                                .anyMatch(domainIds::contains))
                .toList();
    }

    /** Starts an operation for each item, and calls {@code onDone} with their results, in order, once all have one. */
    static <T, R> void collectResults(List<T> items, BiConsumer<T, Consumer<R>> operation, Consumer<List<R>> onDone) {
        Map<Integer, R> results = new TreeMap<>();
        if (items.isEmpty()) {
            onDone.accept(List.of());
        }
        for (int index = 0; index < items.size(); index++) {
            int position = index;
            operation.accept(items.get(index), result -> {
                results.put(position, result);
                if (results.size() == items.size()) {
                    onDone.accept(List.copyOf(results.values()));
                }
            });
        }
    }

    /** The replies are in the order of {@link #getRegions}. */
    void askAllRegions(OperationQuery.Builder query, Consumer<List<LeaderMessage>> onReplies) {
        askRegions(regions, query, onReplies);
    }

    void askRegions(List<Child> asked, OperationQuery.Builder query, Consumer<List<LeaderMessage>> onReplies) {
        collectResults(
                asked, (Child region, Consumer<LeaderMessage> onReply) -> askRegion(region, query, onReply), onReplies);
    }

    void askRegion(Child region, OperationQuery.Builder query, Consumer<LeaderMessage> onReply) {
        if (region.getSession() == null) {
            onReply.accept(LeaderMessage.getDefaultInstance());
            return;
        }
        queriesById.put(++lastRequestId, new Query(region, environment.getTimeNs(), onReply));
        region.getSession()
                .getOutbox()
                .addQueries(RegionQuery.newBuilder().setRequestId(lastRequestId).setQuery(query));
    }

    void onReply(Child child, LeaderMessage reply) {
        Query query = queriesById.get(reply.getRequestId());
        if (query != null && query.region() == child) {
            queriesById.remove(reply.getRequestId());
            query.onReply().accept(reply);
        }
    }

    void expireQueries(long nowNs) {
        while (!queriesById.isEmpty()
                && nowNs - queriesById.get(queriesById.firstLongKey()).sentNs() > timeoutNs) {
            queriesById.removeFirst().onReply().accept(LeaderMessage.getDefaultInstance());
        }
    }
}
