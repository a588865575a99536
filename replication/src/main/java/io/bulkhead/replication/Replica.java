package io.bulkhead.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One running member of a group that replicates a key-value store. All methods are thread-safe. */
public interface Replica extends AutoCloseable {
    /**
     * Starts a replica, without waiting for its peers.
     *
     * @param expectedStoreBytes an estimate, by which the log's files are sized
     * @param executor runs the calls to {@code listener} and all commit callbacks, one at a time, in order, and
     *     never on the submitting thread
     */
    static Replica start(ReplicaConfig config, long expectedStoreBytes, ReplicaListener listener, Executor executor)
            throws IOException {
        return new RestartingReplica(config, Tuning.createForStore(expectedStoreBytes), listener, executor);
    }

    /** Returns the current state, without blocking. */
    ReplicaStatus getStatus();

    /** Waits until every append whose commit callback has run is applied, and returns a copy of the store. */
    StoreContents readContents();

    /** Returns one value of the store as far as this replica has applied the log, so it may be out of date. */
    @Nullable
    ByteString findAppliedValue(int table, long key);

    /** Ends this replica's term as leader, if any, without blocking. Any replica may be elected next. */
    void stepDown();

    /** Asks the followers without blocking. {@code onScore} gets each ID and answer, on the listener's executor. */
    void sendSurvey(Survey survey, ObjIntConsumer<String> onScore);

    /** Calls the listener of a follower in {@code term} without blocking. The callbacks run on a thread of the replica. */
    void callFollower(
            String replicaId, long term, ByteString request, Consumer<ByteString> onReply, Consumer<Exception> onError);

    /** Like {@link #stepDown}, and makes {@code replicaId} stand for election as soon as it has the whole log. */
    void transferLeadership(String replicaId);

    /** Stops the replica. If it leads, the listener is told that it is deposed. */
    @Override
    void close();
}
