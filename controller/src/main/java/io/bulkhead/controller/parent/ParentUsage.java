package io.bulkhead.controller.parent;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.InventoryUsage;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.InheritedRouteRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.protocol.PlanEntryRecord;
import io.bulkhead.protocol.RouteRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds what the parent's store refers to, and a later inventory must therefore keep. */
public final class ParentUsage {
    private ParentUsage() {}

    public static InventoryUsage read(ParentInventory inventory, StoreContents store) {
        return read(inventory, inventory, Set.of(), store);
    }

    /**
     * Omits the pending deletes that a change to {@code next} completes. It completes none with paths from one of {@code
     * endpointsOfKeptSwitches}, since that switch may still forward.
     */
    public static InventoryUsage read(
            ParentInventory inventory, ParentInventory next, Set<String> endpointsOfKeptSwitches, StoreContents store) {
        BoundaryTopology topology = new BoundaryTopology(inventory);
        BoundaryTopology nextTopology = new BoundaryTopology(next);
        Predicate<String> staysInChild =
                id -> endpointsOfKeptSwitches.contains(id) || nextTopology.hasUnmovedEndpoint(topology.getEndpoint(id));
        InventoryUsage usage = new InventoryUsage();
        for (ByteString value : store.getTable(LogBatch.FLOW_TABLE).values()) {
            FlowRecord record = LogBatch.parseValue(FlowRecord.parser(), value);
            // A recovering region hears of no delete at an unread switch. The top group and the domain check such a
            // flow.
            boolean leavesRegion = record.hasInheritance()
                    && nextTopology.findEndpoint(record.getSpec().getSource()) == null;
            if (record.getState() != FlowState.DELETED
                    && !record.getIsInvalid()
                    && !leavesRegion
                    && !isDeleteWithoutPaths(record, staysInChild)) {
                addEndpoint(usage, topology.getEndpoint(record.getSpec().getSource()));
                EndpointEntry destination =
                        topology.findEndpoint(record.getSpec().getDestination());
                if (destination != null) {
                    addEndpoint(usage, destination);
                }
                addPaths(usage, topology, record.getPathsList());
                addPaths(usage, topology, record.getOfferedPathsList());
                addPaths(usage, topology, record.getReverse().getPathsList());
                addPaths(usage, topology, record.getReverse().getOfferedPathsList());
                addReservations(usage, store, record);
                addReservations(usage, store, record.getReverse());
            }
        }
        for (ByteString value : store.getTable(LogBatch.INHERITED_ROUTE_TABLE).values()) {
            InheritedRouteRecord inherited = LogBatch.parseValue(InheritedRouteRecord.parser(), value);
            addRoute(usage, topology, inherited.getRoute());
            usage.addReservation(inherited.getRoute().getLinksList(), inherited.getRateKbps());
        }
        addActivatedEntries(usage, topology, store);
        return usage;
    }

    /** The rate of an inherited route includes its paths. */
    private static void addReservations(InventoryUsage usage, StoreContents store, FlowRecord direction) {
        for (PathRecord path : direction.getPathsList()) {
            if (!store.getTable(LogBatch.INHERITED_ROUTE_TABLE)
                    .containsKey(path.getRoute().getLabel())) {
                usage.addReservation(path.getRoute().getLinksList(), path.getBandwidthKbps());
            }
        }
    }

    /**
     * Such a delete waits for its ingress switch, which may never return. The removal of an endpoint completes it. Only a
     * direction's source can release its paths, so they leave with that source.
     */
    private static boolean isDeleteWithoutPaths(FlowRecord flow, Predicate<String> staysInChild) {
        return flow.getDeleteRequested()
                && !(hasPaths(flow) && staysInChild.test(flow.getSpec().getSource()))
                && !(hasPaths(flow.getReverse())
                        && staysInChild.test(flow.getSpec().getDestination()));
    }

    private static boolean hasPaths(FlowRecord direction) {
        return direction.getPathsCount() + direction.getOfferedPathsCount() + direction.getBrokenPathsCount() > 0;
    }

    /** An ingress may use these paths before its flow's record has them. */
    private static void addActivatedEntries(InventoryUsage usage, BoundaryTopology topology, StoreContents store) {
        Long2ObjectMap<ByteString> activations = store.getTable(LogBatch.ACTIVATION_TABLE);
        if (activations.isEmpty()) {
            return;
        }
        for (ByteString value : store.getTable(LogBatch.PLAN_ENTRY_TABLE).values()) {
            PlanEntryRecord entry = LogBatch.parseValue(PlanEntryRecord.parser(), value);
            if (activations.containsKey(entry.getPlan())) {
                addPaths(usage, topology, entry.getPathsList());
            }
        }
    }

    private static void addEndpoint(InventoryUsage usage, EndpointEntry endpoint) {
        usage.endpoints().set(endpoint.getNumber());
        usage.domains().set(endpoint.getDomain());
    }

    private static void addPaths(InventoryUsage usage, BoundaryTopology topology, List<PathRecord> paths) {
        paths.forEach(path -> addRoute(usage, topology, path.getRoute()));
    }

    private static void addRoute(InventoryUsage usage, BoundaryTopology topology, RouteRecord route) {
        for (int directedLink : route.getLinksList()) {
            usage.boundaryLinks().set(directedLink >> 1);
            usage.domains().set(topology.getToDomain(directedLink));
        }
    }
}
