package io.bulkhead.controller.parent;

import io.bulkhead.controller.RecordCleaner;
import io.bulkhead.controller.parent.state.FlowRecords;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.model.match.EndpointRules;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InheritedRouteRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PlanEntryRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.replication.Write;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fits the store of the top group or a region to another inventory. After a change that {@link ParentUsage} admitted,
 * only broken and pinned paths and pending deletes are affected. A backup that is older than the inventory can lose live paths too, and a flow
 * whose endpoint has left becomes invalid.
 */
public final class ParentCleanup {

    private final BoundaryTopology topology;
    private final BitSet links = new BitSet();

    /** The IDs of the endpoints that have moved to another child, or were removed and added again. */
    private final Set<String> movedEndpoints = new HashSet<>();

    private ParentCleanup(ParentInventory former, ParentInventory inventory) {
        topology = new BoundaryTopology(inventory);
        for (EndpointEntry endpoint : former.getEndpointsList()) {
            if (!topology.hasUnmovedEndpoint(endpoint)) {
                movedEndpoints.add(endpoint.getId());
            }
        }
        inventory.getBoundaryLinksList().forEach(link -> links.set(link.getNumber()));
    }

    /** {@code former} is the inventory with which {@code store} was last written. */
    public static List<Write> listWrites(ParentInventory former, ParentInventory inventory, StoreContents store) {
        ParentCleanup cleanup = new ParentCleanup(former, inventory);
        RecordCleaner cleaner = new RecordCleaner(store);
        cleaner.cleanTable(LogBatch.FLOW_TABLE, FlowRecord.parser(), (key, flow) -> cleanup.cleanFlow(flow));
        cleaner.cleanTable(
                LogBatch.INHERITED_ROUTE_TABLE,
                InheritedRouteRecord.parser(),
                (key, stored) -> cleanup.hasLinks(stored.getRoute()) ? stored : null);
        cleaner.cleanTable(
                LogBatch.FAILED_ROUTE_TABLE,
                RouteRecord.parser(),
                (key, route) -> cleanup.hasLinks(route) ? route : null);
        cleaner.cleanTable(
                LogBatch.DRAINING_PATH_TABLE, FlowRecord.parser(), (key, flow) -> cleanup.cleanDrainingPath(flow));
        // Without an activation, a new controller deletes the entries unread.
        if (!store.getTable(LogBatch.ACTIVATION_TABLE).isEmpty()) {
            cleaner.cleanTable(
                    LogBatch.PLAN_ENTRY_TABLE, PlanEntryRecord.parser(), (key, entry) -> cleanup.cleanEntry(entry));
        }
        // A lower number is never issued again, and its records apply again if the removal is rolled back.
        int nextDomain = Math.max(
                cleanup.topology.getDomainCount(), inventory.getNextNumbers().getDomain());
        cleaner.deleteKeys(LogBatch.TRUST_TABLE, domain -> domain >= nextDomain);
        cleaner.deleteKeys(LogBatch.CHILD_TABLE, domain -> domain >= nextDomain);
        return cleaner.getWrites();
    }

    private @Nullable FlowRecord cleanFlow(FlowRecord flow) {
        EndpointEntry source = topology.findEndpoint(flow.getSpec().getSource());
        EndpointEntry destination = topology.findEndpoint(flow.getSpec().getDestination());
        boolean hasSourceMoved = movedEndpoints.contains(flow.getSpec().getSource());
        if (flow.hasInheritance()) {
            return source == null
                    ? null
                    : cleanPaths(flow, route -> !hasSourceMoved && hasLinks(route))
                            .build();
        }
        if (source == null || destination == null) {
            if (flow.getState() == FlowState.DELETED) {
                return cleanPaths(flow, this::hasLinks).build();
            }
            FlowRecord pathless =
                    cleanPaths(flow, route -> false).clearReverse().build();
            if (flow.getDeleteRequested()) {
                return flow.getSuperseded() ? null : FlowRecords.completeDelete(pathless);
            }
            InvalidFieldException error = new EndpointRules(topology::findEndpoint)
                    .findError(flow.getSpec(), List.of(flow.getSpec().getDestination()));
            return flow.getIsInvalid() ? flow : FlowRecords.markInvalid(pathless, Objects.requireNonNull(error));
        }
        boolean hasMoved = hasSourceMoved || movedEndpoints.contains(destination.getId());
        FlowRecord.Builder cleaned =
                cleanPaths(flow, route -> !hasMoved && connectsEndpoints(route, source, destination));
        if (flow.hasReverse()) {
            cleaned.setReverse(
                    cleanPaths(flow.getReverse(), route -> !hasMoved && connectsEndpoints(route, destination, source)));
        }
        if (hasMoved && !flow.getDeleteRequested() && !flow.getIsInvalid()) {
            cleaned.setPrecedesEndpointMove(true);
            if (flow.hasReverse()) {
                cleaned.getReverseBuilder().setPrecedesEndpointMove(true);
            }
        }
        boolean hasLostPath = cleaned.getPathsCount() + cleaned.getReverse().getPathsCount()
                < flow.getPathsCount() + flow.getReverse().getPathsCount();
        if (!cleaned.getPathsList().equals(flow.getPathsList())) {
            // The controller that restores a record without a time publishes it.
            cleaned.clearChangedAtMs();
        }
        if (hasLostPath && flow.getState() == FlowState.INSTALLED) {
            cleaned.setState(FlowState.PENDING);
        }
        return cleaned.build();
    }

    private @Nullable FlowRecord cleanDrainingPath(FlowRecord flow) {
        FlowRecord cleaned =
                topology.findEndpoint(flow.getPaths(0).getRoute().getEndpoint()) == null ? null : cleanFlow(flow);
        return cleaned == null || cleaned.getPathsCount() == 0 ? null : cleaned;
    }

    private FlowRecord.Builder cleanPaths(FlowRecord direction, Predicate<RouteRecord> isValid) {
        return direction.toBuilder()
                .clearPaths()
                .addAllPaths(selectPaths(direction.getPathsList(), isValid))
                .clearOfferedPaths()
                .addAllOfferedPaths(selectPaths(direction.getOfferedPathsList(), isValid))
                .clearBrokenPaths()
                .addAllBrokenPaths(selectPaths(direction.getBrokenPathsList(), isValid))
                .clearPinnedPaths()
                .addAllPinnedPaths(selectPaths(direction.getPinnedPathsList(), isValid));
    }

    private @Nullable PlanEntryRecord cleanEntry(PlanEntryRecord entry) {
        List<PathRecord> paths = selectPaths(entry.getPathsList(), this::hasLinks);
        return paths.size() < entry.getPathsCount()
                ? null
                : entry.toBuilder().clearPaths().addAllPaths(paths).build();
    }

    private List<PathRecord> selectPaths(List<PathRecord> paths, Predicate<RouteRecord> isValid) {
        return paths.stream()
                .filter(path -> isValid.test(path.getRoute()))
                .map(path -> path.toBuilder()
                        .clearSharedSrlgs()
                        .addAllSharedSrlgs(path.getSharedSrlgsList().stream()
                                .filter(topology::hasSrlg)
                                .toList())
                        .build())
                .toList();
    }

    private boolean hasLinks(RouteRecord route) {
        return route.getLinksList().stream().allMatch(directedLink -> links.get(directedLink >> 1));
    }

    /** A link or an endpoint keeps its number when it moves to another domain. */
    private boolean connectsEndpoints(RouteRecord route, EndpointEntry source, EndpointEntry destination) {
        int domain = source.getDomain();
        for (int directedLink : route.getLinksList()) {
            if (!links.get(directedLink >> 1) || topology.getFromDomain(directedLink) != domain) {
                return false;
            }
            domain = topology.getToDomain(directedLink);
        }
        return route.getLinksCount() == 0
                || (domain == destination.getDomain() && route.getEndpoint() == destination.getNumber());
    }
}
