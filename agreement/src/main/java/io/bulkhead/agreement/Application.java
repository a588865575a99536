package io.bulkhead.agreement;

import com.google.protobuf.ByteString;
import io.bulkhead.replication.StoreContents;

/**
 * The deterministic state machine that the replicas execute. {@link Agreement#step} makes every call, and an
 * implementation must not call {@link Agreement} before it has returned.
 */
public interface Application {
    int MAX_LEADER_DATA_BYTES = 512 << 10;

    /** Builds a new state machine. Every executing replica gets the same arguments, and then the same batches. */
    void startGeneration(GenerationStart start, StoreContents store);

    void executeBatch(OrderedBatch batch);

    /**
     * Reports that three replicas have on disk the generation's store and its first {@code appendCount} appends. An
     * output may be released only when this covers all appends up to its own batch, and none before the first call.
     */
    void onCommitted(long appendCount);

    /** Discards the state machine and its unreleased outputs. Other replicas may go on executing the generation. */
    void endGeneration();

    /** Reports whether this replica proposes the batches. It is false at the start of a generation. */
    void onLeadershipChanged(boolean isLeader);

    /** Returns false while the leader should hold back the next batch, which it does for 50 ms at most. */
    boolean isReadyForBatch();

    /** Returns whether so many batches wait for execution that this replica should vote for no more. */
    boolean isOverloaded();

    /** Returns whether the leader should propose a batch although no input is waiting. */
    boolean hasWork();

    /** Returns whether latency matters more than CPU time, so that the leader should not pace its batches. */
    default boolean isUrgent() {
        return false;
    }

    /** Returns the leader's own part of the next batch, which is lost if the view ends before the batch commits. It has at most {@link #MAX_LEADER_DATA_BYTES}. */
    ByteString takeLeaderData();
}
