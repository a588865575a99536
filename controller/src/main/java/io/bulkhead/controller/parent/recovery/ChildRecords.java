package io.bulkhead.controller.parent.recovery;

import com.google.protobuf.ByteString;
import io.bulkhead.controller.parent.child.Child;
import io.bulkhead.controller.parent.child.ParentContext;
import io.bulkhead.controller.parent.state.Counters;
import io.bulkhead.controller.parent.state.LogBatch;
import io.bulkhead.protocol.ChildRecord;
import io.bulkhead.protocol.MemberLimitRecord;
import io.bulkhead.protocol.Welcome;
import io.bulkhead.replication.StoreContents;
import io.bulkhead.routing.BoundaryFilter;
import io.bulkhead.routing.BoundaryTopology;
import java.util.BitSet;
import java.util.List;

/**
 * What each child may have seen of this group's log. A child logs the log position in its Commands, and rejects a Welcome
 * that does not cover it, so a group with old or empty disks cannot undo what it has forgotten.
 */
public final class ChildRecords {
    private static final long MAX_CLAIMED_TERM = Long.MAX_VALUE / 2;

    private final BoundaryTopology topology;
    private final LogBatch batch;
    private final Counters counters;
    private final long term;

    /** By child number. */
    private final ChildRecord[] records;

    /** The children whose {@code max_log_position} is durably cleared, so that they may see later positions. */
    private final BitSet currentChildren = new BitSet();

    public ChildRecords(ParentContext context, StoreContents store) {
        topology = context.topology();
        batch = context.batch();
        counters = context.counters();
        term = context.environment().getLog().getTerm();
        records = new ChildRecord[context.topology().getDomainCount()];
        for (Child child : context.children().getAll()) {
            ChildRecord stored = LogBatch.parseValue(
                    ChildRecord.parser(),
                    store.getTable(LogBatch.CHILD_TABLE).getOrDefault(child.number, ByteString.EMPTY));
            records[child.number] = stored;
            child.setMaxHeapBytes(stored.getMaxHeapBytes());
            child.memberLimits.loadRecords(stored.getMemberLimitsList());
            if (!stored.hasMaxLogPosition()) {
                putRecord(child, stored.toBuilder().setMaxLogPosition(counters.getCommittedPosition()));
            }
        }
        counters.skipLostPositions(context.environment().getWallTimeMs());
    }

    public long getTerm(Child child) {
        return term + records[child.number].getTermOffset();
    }

    public Welcome.Builder createWelcome(Child child) {
        return Welcome.newBuilder()
                .setParentTerm(getTerm(child))
                .setMaxLogPosition(getMaxLogPosition(child))
                .setBoundary(BoundaryFilter.createBoundary(topology, child.number));
    }

    /** Returns whether a rejection by {@code child} shows no loss: one is known already, or the child has accepted this leader. */
    public boolean isOverridden(Child child) {
        return getMaxLogPosition(child) == Long.MAX_VALUE;
    }

    private long getMaxLogPosition(Child child) {
        ChildRecord record = records[child.number];
        return record.hasMaxLogPosition() ? record.getMaxLogPosition() : Long.MAX_VALUE;
    }

    /** Returns the value of {@code Commands.log_position}. */
    public long getLogPosition(Child child) {
        return currentChildren.get(child.number) ? counters.getCommittedPosition() : 0;
    }

    public void onSessionOpened(Child child, long maxHeapBytes) {
        child.setMaxHeapBytes(maxHeapBytes);
        if (records[child.number].getMaxHeapBytes() != maxHeapBytes) {
            putRecord(child, records[child.number].toBuilder().setMaxHeapBytes(maxHeapBytes));
        }
        if (records[child.number].hasMaxLogPosition()) {
            putRecord(child, records[child.number].toBuilder().clearMaxLogPosition());
            batch.runAfterCommit(() -> currentChildren.set(child.number));
        }
    }

    public void writeMemberLimits(Child child, long nowNs) {
        List<MemberLimitRecord> limits = child.memberLimits.takeChangedRecords(nowNs);
        if (limits != null) {
            putRecord(
                    child, records[child.number].toBuilder().clearMemberLimits().addAllMemberLimits(limits));
        }
    }

    /** Makes {@code child} accept the next Welcome. Each child has its own term, so a false {@code claimedTerm} affects no other. */
    public void overrideRejection(Child child, long claimedTerm) {
        long nextTerm = Math.max(getTerm(child), Math.min(claimedTerm, MAX_CLAIMED_TERM) + 1);
        putRecord(
                child,
                records[child.number].toBuilder().setTermOffset(nextTerm - term).setMaxLogPosition(Long.MAX_VALUE));
    }

    private void putRecord(Child child, ChildRecord.Builder record) {
        records[child.number] = record.build();
        batch.put(LogBatch.CHILD_TABLE, child.number, records[child.number]);
    }
}
