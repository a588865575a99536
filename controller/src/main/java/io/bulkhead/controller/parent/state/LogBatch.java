package io.bulkhead.controller.parent.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bulkhead.replication.LeaderLog;
import io.bulkhead.replication.Write;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Collects one step's writes, which are appended atomically, and the actions that must wait for their commit. */
public final class LogBatch {
    public static final int FLOW_TABLE = 0;
    public static final int COUNTER_TABLE = 1;
    public static final int TRUST_TABLE = 2;
    public static final int DRAIN_TABLE = 7;
    public static final int DECISION_TABLE = 8;
    public static final int REOPTIMIZATION_TABLE = 9;

    /** The SetQuarantine requests that release 0.3.0 had not delivered yet. */
    public static final int QUARANTINE_TABLE = 11;

    public static final int INHERITED_ROUTE_TABLE = 12;

    /** A region's UplinkRecords. */
    public static final int PARENT_TERM_TABLE = 13;

    public static final int CHILD_TABLE = 14;

    /** A region's RouteRecords, by leg ID. */
    public static final int PINNED_LEG_TABLE = 15;

    public static final int PLAN_ENTRY_TABLE = 30;
    public static final int ACTIVATION_TABLE = 31;

    /** The top group's discarded Orphans, by a hash of their match. */
    public static final int DISCARD_TABLE = 40;

    /** The RouteRecords of the failed routes whose sources have not acknowledged the failure, by label. */
    public static final int FAILED_ROUTE_TABLE = 41;

    /** For each long path that is draining, a FlowRecord with only that path. */
    public static final int DRAINING_PATH_TABLE = 42;

    /** SealedRouteRecords, by label. */
    public static final int SEALED_ROUTE_TABLE = 45;

    /** LeavingPathRecords, by {@link Path#computeLogKey}. */
    public static final int LEAVING_PATH_TABLE = 46;

    /** The fingerprints of the top group's RemovedPaths, as UInt64Values, by consecutive keys. */
    public static final int REMOVED_PATH_TABLE = 47;

    /** RouteFindings, by label. */
    public static final int ROUTE_FINDING_TABLE = 50;

    /** StoredBaseline, by flow key. */
    public static final int BASELINE_TABLE = 55;

    private final LeaderLog log;
    private List<Write> writes = new ArrayList<>();
    private List<Runnable> actions = new ArrayList<>();
    private int uncommittedWriteCount;

    public LogBatch(LeaderLog log) {
        this.log = log;
    }

    /** Decodes a stored value. The store's checksums make a failure a bug, not bad input. */
    public static <M> M parseValue(Parser<M> parser, ByteString value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void add(Write write) {
        writes.add(write);
    }

    public void put(int table, long key, MessageLite value) {
        writes.add(new Write(table, key, value));
    }

    public void delete(int table, long key) {
        writes.add(new Write(table, key, null));
    }

    /** Runs {@code action} once this step's changes are durable, which also proves that this replica still leads. */
    public void runAfterCommit(Runnable action) {
        actions.add(action);
    }

    public int getUncommittedWriteCount() {
        return uncommittedWriteCount;
    }

    public void append() {
        if (writes.isEmpty() && actions.isEmpty()) {
            return;
        }
        List<Runnable> committedActions = actions;
        int writeCount = writes.size();
        uncommittedWriteCount += writeCount;
        log.append(writes, () -> {
            uncommittedWriteCount -= writeCount;
            committedActions.forEach(Runnable::run);
        });
        writes = new ArrayList<>();
        actions = new ArrayList<>();
    }

    public boolean hasWrites() {
        return !writes.isEmpty();
    }
}
