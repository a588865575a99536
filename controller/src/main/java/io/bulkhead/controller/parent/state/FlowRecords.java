package io.bulkhead.controller.parent.state;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.Environment;
import io.bulkhead.controller.ForkedLists;
import io.bulkhead.model.EndpointEntry;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.InvalidFieldException;
import io.bulkhead.model.Refusal;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.Measurement;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Converts flows to their logged records, and back. */
public final class FlowRecords {
    private static final int RECORDS_PER_TASK = 2_000;

    private FlowRecords() {}

    static FlowRecord toRecord(Flow flow) {
        return startRecord(flow).build();
    }

    /** Returns the record that a flow without a reverse direction will have after {@link PathEditor#beginCommit}. */
    static FlowRecord toOfferRecord(Flow flow, long revision, List<Path> newPaths) {
        FlowRecord.Builder record = startRecord(flow).setEpoch(flow.epoch + 1).setOfferedRevision(revision);
        newPaths.forEach(path -> record.addOfferedPaths(path.getRecord()));
        return record.build();
    }

    private static FlowRecord.Builder startRecord(Flow flow) {
        FlowRecord.Builder record = toDirectionRecord(flow)
                .setSpec(flow.getSpec())
                .setRevision(flow.revision)
                .setState(flow.state)
                .setSequence(flow.sequence)
                .setChangedAtMs(flow.changedAtMs)
                .setCause(flow.cause)
                .setDeleteRequested(flow.isDeleteRequested)
                .setSuperseded(flow.isSuperseded)
                .setIsInvalid(flow.isInvalid)
                .setGroupRevision(flow.groupRevision);
        if (flow.reverse != null) {
            record.setReverse(toDirectionRecord(flow.reverse));
        }
        if (flow.pinnedPaths.size() > flow.livePaths.size() && !flow.isDeleteRequested) {
            record.addAllPinnedPaths(flow.pinnedPaths);
        }
        flow.groupPairIds.forEach(record::addGroupPairIds);
        if (flow.refusal != null) {
            record.setRefusal(flow.refusal);
        }
        if (flow.deliveryRefusal != null) {
            record.setDeliveryRefusal(flow.deliveryRefusal);
        }
        if (flow.health != null) {
            record.setHealth(flow.health);
        }
        if (flow.annotation != null) {
            record.setAnnotation(flow.annotation);
        }
        Measurement measurement = computeMeasurement(flow);
        if (!measurement.equals(Measurement.getDefaultInstance())) {
            record.setMeasurement(measurement);
        }
        if (flow.inherited != null) {
            record.setInheritance(flow.inherited.toRecord(flow.destination));
        }
        return record;
    }

    /** Returns the higher loss and the higher latency of the active paths of the flow's directions. */
    public static Measurement computeMeasurement(Flow flow) {
        Measurement forward = getActiveMeasurement(flow);
        return flow.reverse == null ? forward : selectHigher(forward, getActiveMeasurement(flow.reverse));
    }

    private static Measurement selectHigher(Measurement first, Measurement second) {
        return (second.getLatencyUs() > first.getLatencyUs() ? second : first)
                .toBuilder()
                        .setLossPpm(Math.max(first.getLossPpm(), second.getLossPpm()))
                        .build();
    }

    private static Measurement getActiveMeasurement(Flow direction) {
        List<Path> paths = direction.listActivePaths();
        Measurement first = paths.isEmpty()
                ? Measurement.getDefaultInstance()
                : paths.get(0).getMeasurement();
        return paths.size() < 2 ? first : selectHigher(first, paths.get(1).getMeasurement());
    }

    private static FlowRecord.Builder toDirectionRecord(Flow direction) {
        FlowRecord.Builder record = FlowRecord.newBuilder()
                .setKey(direction.key)
                .setEpoch(direction.epoch)
                .setPathsRevision(direction.pathsRevision)
                .setOfferedRevision(direction.offeredRevision)
                .setPrecedesEndpointMove(direction.precedesEndpointMove);
        for (Path path : direction.livePaths) {
            record.addPaths(path.getRecord());
            if (path.getValidity().compareTo(Validity.PROVISIONAL) > 0) {
                record.addInvalidVersions(path.version);
            }
        }
        for (Path path : direction.heldPaths) {
            if (path.getValidity() == Validity.PROVISIONAL) {
                record.addProvisionalVersions(path.version);
            }
            if (path.getState() == PathState.OFFERED) {
                record.addOfferedPaths(path.getRecord());
            } else if (path.getState() == PathState.BROKEN) {
                record.addBrokenPaths(path.getRecord());
            }
        }
        return record;
    }

    /** Returns the stored records, in the order of the change feed. */
    public static List<FlowRecord> readRecords(StoreContents store) {
        return sortRecords(store.getTable(LogBatch.FLOW_TABLE).values().stream()
                .map(FlowRecords::parseRecord)
                .toList());
    }

    /** As {@link #readRecords(StoreContents)}, in parallel tasks. */
    public static List<FlowRecord> readRecords(StoreContents store, Environment environment) {
        List<ByteString> values =
                new ArrayList<>(store.getTable(LogBatch.FLOW_TABLE).values());
        return sortRecords(ForkedLists.mapItems(environment, values, RECORDS_PER_TASK, FlowRecords::parseRecord));
    }

    private static FlowRecord parseRecord(ByteString value) {
        return LogBatch.parseValue(FlowRecord.parser(), value);
    }

    /** A comparator would take two cache misses for each comparison. */
    private static List<FlowRecord> sortRecords(List<FlowRecord> records) {
        int[] order = IntStream.range(0, records.size()).toArray();
        LongArrays.radixSortIndirect(
                order,
                records.stream().mapToLong(FlowRecord::getSequence).toArray(),
                records.stream().mapToLong(FlowRecord::getKey).toArray(),
                false);
        return Arrays.stream(order).mapToObj(records::get).toList();
    }

    /** Returns {@code record} as deleted. It has no time, so the controller that restores it publishes it. */
    public static FlowRecord completeDelete(FlowRecord record) {
        return record.toBuilder()
                .setState(FlowState.DELETED)
                .clearHealth()
                .clearRefusal()
                .clearChangedAtMs()
                .build();
    }

    public static Refusal createInvalidRefusal(InvalidFieldException error) {
        return Refusal.newBuilder()
                .setReason(RefusalReason.INVALID_REQUEST)
                .setDetail(error.getMessage() + "; correct that and put the flow again, or delete it")
                .build();
    }

    /** Returns {@code record}, which has no paths, as invalid. It has no time, so the controller that restores it publishes it. */
    public static FlowRecord markInvalid(FlowRecord record, InvalidFieldException error) {
        return record.toBuilder()
                .setIsInvalid(true)
                .setState(FlowState.REFUSED)
                .setRefusal(createInvalidRefusal(error))
                .clearEpoch()
                .clearPathsRevision()
                .clearHealth()
                .clearMeasurement()
                .clearChangedAtMs()
                .build();
    }

    static Flow restoreFlow(FlowRecord record, BoundaryTopology topology, PathEditor paths, long nowNs) {
        FlowSpec spec = record.getSpec();
        Flow flow = record.hasInheritance()
                ? InheritedFlow.createFlow(topology, record.getKey(), spec, record.getInheritance())
                : new Flow(
                        record.getKey(),
                        spec,
                        getEndpoint(topology, record, spec.getSource()),
                        getEndpoint(topology, record, spec.getDestination()));
        flow.revision = record.getRevision();
        flow.state = record.getState();
        flow.refusal = record.hasRefusal() ? record.getRefusal() : null;
        flow.health = record.hasHealth() ? record.getHealth() : null;
        flow.annotation = record.hasAnnotation() ? record.getAnnotation() : null;
        flow.sequence = record.getSequence();
        flow.changedAtMs = record.getChangedAtMs();
        flow.cause = record.getCause();
        flow.isDeleteRequested = record.getDeleteRequested();
        flow.isSuperseded = record.getSuperseded();
        flow.groupRevision = record.getGroupRevision();
        flow.precedesEndpointMove = record.getPrecedesEndpointMove();
        flow.deliveryRefusal = record.hasDeliveryRefusal() ? record.getDeliveryRefusal() : null;
        if (record.getIsInvalid()) {
            flow.markInvalid();
        }
        paths.restorePaths(flow, record, nowNs);
        if (!flow.livePaths.isEmpty() && flow.livePaths.get(0).isPlacedByChild()) {
            flow.livePaths.get(0).childMeasurement = record.getMeasurement();
        }
        flow.pinnedPaths = record.getPinnedPathsList();
        flow.groupPairIds = List.copyOf(record.getGroupPairIdsList());
        PinnedPaths.recordPlacement(flow);
        if (record.hasReverse()) {
            Flow reverse = new Flow(record.getReverse().getKey(), flow);
            paths.restorePaths(reverse, record.getReverse(), nowNs);
            reverse.precedesEndpointMove = record.getReverse().getPrecedesEndpointMove();
            flow.reverse = reverse;
            FlowRules.copyRequestToReverse(flow);
        }
        return flow;
    }

    /** The endpoints of a deleted or invalid flow are never used, and may have left the inventory. */
    private static EndpointEntry getEndpoint(BoundaryTopology topology, FlowRecord record, String id) {
        return (record.getState() == FlowState.DELETED || record.getIsInvalid()) && topology.findEndpoint(id) == null
                ? EndpointEntry.newBuilder()
                        .setDomain(topology.getInventory().getDomains(0).getNumber())
                        .build()
                : topology.getEndpoint(id);
    }
}
