package io.bulkhead.replication;

import org.jspecify.annotations.Nullable;

/**
 * A replica's state at one moment, for readiness checks and metrics.
 *
 * @param leaderId the leader that this replica knows of, if any
 * @param liveReplicaCount on a leader, the replicas that have answered it recently, itself included; else 0
 * @param lastTerm the term of the last entry in its log
 * @param lastIndex the index of that entry
 * @param appliedIndex the index of the last log entry applied to the store
 * @param uncommittedWriteCount the number of writes that this leader has accepted and not yet committed
 * @param backlogged whether so many writes are uncommitted that the leader should refuse new requests
 */
public record ReplicaStatus(
        Role role,
        long term,
        @Nullable String leaderId,
        int liveReplicaCount,
        int replicaCount,
        long lastTerm,
        long lastIndex,
        long appliedIndex,
        long uncommittedWriteCount,
        boolean backlogged) {
    /** What a replica does in its group. */
    public enum Role {
        /** Has not proven since its start that its disk is current, and so neither votes nor stands for election. */
        RECOVERING,
        FOLLOWER,
        CANDIDATE,
        LEADER,
        /** Waits for a disk that does not complete a write, and takes no part in its group meanwhile. */
        STALLED,
        STOPPED
    }

    /** Returns whether the replica votes, in a group that has a leader and a quorum. */
    public boolean isReady() {
        return (role == Role.LEADER && 2 * liveReplicaCount > replicaCount)
                || (role == Role.FOLLOWER && leaderId != null);
    }
}
