package io.bulkhead.replication;

import java.io.IOException;
import java.util.concurrent.Executor;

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
        return RatisReplica.start(config, Tuning.createForStore(expectedStoreBytes), listener, executor);
    }

    /** Returns the current state, without blocking. */
    ReplicaStatus getStatus();

    /** Waits until every append whose commit callback has run is applied, and returns a copy of the store. */
    StoreContents readContents();

    /** Ends this replica's term as leader, if any, without blocking. Any replica may be elected next. */
    void stepDown();

    /** Stops the replica. If it leads, the listener is told that it is deposed. */
    @Override
    void close();
}
