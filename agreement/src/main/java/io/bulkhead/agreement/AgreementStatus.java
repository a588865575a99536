package io.bulkhead.agreement;

import java.util.Map;

/**
 * A replica's state at one moment, for readiness checks and metrics.
 *
 * @param leader the index of the replica that leads the view, or -1 if this replica takes no part in ordering
 * @param batchIndex the index of the highest batch that is known to have a quorum of votes
 * @param durableGeneration the generation of the last store entry on this replica's disk
 * @param durableIndex the index of that entry
 * @param uncommittedAppendCount the appends of this replica's application that are not yet committed
 * @param peerFaults the peers that have added no redundancy for some seconds, by index
 */
public record AgreementStatus(
        Role role,
        long generation,
        long view,
        int leader,
        long batchIndex,
        long durableGeneration,
        long durableIndex,
        long uncommittedAppendCount,
        Map<Integer, PeerFault> peerFaults) {
    /** What a replica does in its group. */
    public enum Role {
        /** Has not proven since its start that its disk is current. */
        RECOVERING,
        /** Waits for a generation to start. */
        WAITING,
        /** Reaches fewer than two peers, or for some seconds has seen no batch commit or its disk complete a write. */
        STALLED,
        /** Orders batches and stores entries, but does not execute this generation. */
        WITNESS,
        FOLLOWER,
        LEADER
    }

    /** Returns whether the replica counts toward quorums, in a generation that makes progress. */
    public boolean isReady() {
        return role != Role.RECOVERING && role != Role.WAITING && role != Role.STALLED;
    }
}
