package io.bulkhead.replication;

import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * The part of a replica's log that it knows to be committed, and so cannot truncate. Every later leader has it too, unless
 * a forced recovery or a restore went on without it.
 */
record CommittedPrefix(TermIndex lastEntry) {
    static CommittedPrefix read(RaftServer.Division division) {
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        TermIndex entry = division.getRaftLog().getTermIndex(commitIndex);
        // Up to a leader's snapshot, the log may still hold entries that were never committed.
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (snapshot != null && (entry == null || snapshot.getIndex() >= commitIndex)) {
            return new CommittedPrefix(snapshot.getTermIndex());
        }
        return new CommittedPrefix(entry == null ? PeerState.EMPTY_LOG : entry);
    }

    /** Returns whether no log can have both this prefix and {@code entry}, given that terms never fall along a log. */
    boolean contradicts(TermIndex entry) {
        return (entry.getIndex() <= lastEntry.getIndex() && entry.getTerm() > lastEntry.getTerm())
                || (entry.getIndex() >= lastEntry.getIndex() && entry.getTerm() < lastEntry.getTerm());
    }
}
