package io.bulkhead.controller.parent.state;

import io.bulkhead.model.FlowState;
import io.bulkhead.protocol.FlowRecord;
import io.bulkhead.protocol.PathRecord;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryTopology;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Keeps a draining path in the log if its packets outlast the pause of a new leader, which then drains it again. Its flow's
 * record cannot, since a delete may remove that first.
 */
public final class DrainingPathLog {
    private final LogBatch batch;

    public DrainingPathLog(LogBatch batch) {
        this.batch = batch;
    }

    void addPath(Path path) {
        Flow direction = path.direction;
        FlowRecord.Builder record = FlowRecord.newBuilder()
                .setKey(direction.key)
                .setSpec(direction.getSpec())
                .setState(FlowState.DELETED)
                .addPaths(path.getRecord());
        if (direction.inherited != null) {
            record.setInheritance(direction.inherited.toRecord(direction.destination));
        }
        batch.put(LogBatch.DRAINING_PATH_TABLE, path.computeLogKey(), record.build());
    }

    void removePath(Path path) {
        batch.delete(LogBatch.DRAINING_PATH_TABLE, path.computeLogKey());
    }

    /** Requires the flows to be restored. */
    public void restorePaths(
            StoreContents store, FlowTable flows, BoundaryTopology topology, PathEditor paths, long nowNs) {
        new TreeMap<>(store.getTable(LogBatch.DRAINING_PATH_TABLE)).forEach((key, value) -> {
            FlowRecord record = LogBatch.parseValue(FlowRecord.parser(), value);
            PathRecord path = record.getPaths(0);
            Flow direction = Objects.requireNonNullElseGet(
                    flows.findByKey(record.getKey()),
                    () -> FlowRecords.restoreFlow(
                            record.toBuilder().clearPaths().build(), topology, paths, nowNs));
            // The record of a repair is written late, and its path then drains again anyway.
            if (direction.findHeldPath(path.getVersion()) == null) {
                paths.resumeDrain(direction, path, nowNs);
            } else {
                batch.delete(LogBatch.DRAINING_PATH_TABLE, key);
            }
        });
    }
}
