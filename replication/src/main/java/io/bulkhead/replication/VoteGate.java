package io.bulkhead.replication;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a replica that has just started from acting on a disk that may be old or empty.
 *
 * <p>Whatever the replica has forgotten, some peer remembers: each term that it voted in is known to that term's
 * candidate, and each entry that it acknowledged is in the leader's log. So the highest term and the highest last entry
 * among all peers bound what it has lost. Until it knows these bounds it takes no part in Raft. Then it follows leaders
 * from that term on, and votes only in later terms, as if its log reached that entry. The gate is open once it does.
 */
final class VoteGate {
    private long termBound = Long.MAX_VALUE;
    private TermIndex logBound = PeerState.UNREACHABLE_ENTRY;
    private volatile boolean open;

    /** Takes the states that all peers reported after this replica started, and this replica's own. */
    synchronized void setBounds(Collection<PeerState> states) {
        // Each complete set of answers gives valid bounds. Keeping the lowest avoids chasing a busy leader.
        termBound = Math.min(
                termBound, states.stream().mapToLong(PeerState::term).max().orElseThrow());
        TermIndex lastEntry = states.stream()
                .map(PeerState::lastEntry)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        if (lastEntry.compareTo(logBound) < 0) {
            logBound = lastEntry;
        }
    }

    /** Opens the gate if {@code ownLastEntry} has reached the bound, and returns whether it is open. */
    synchronized boolean tryOpen(TermIndex ownLastEntry) {
        open |= ownLastEntry.compareTo(logBound) >= 0;
        return open;
    }

    boolean isOpen() {
        return open;
    }

    /** Throws if the leader of {@code term} may have been deposed with a vote that this replica has forgotten. */
    synchronized void checkLeader(long term) throws IOException {
        if (term < termBound) {
            throw new IOException("the replica is recovering, and cannot follow a leader of term " + term + " yet");
        }
    }

    /** Throws unless this replica may vote for the candidate, which may be itself. */
    synchronized void checkVote(RequestVoteRequestProto request) throws IOException {
        // The request of a candidate with an empty log has no last entry.
        TermIndex lastEntry = request.getCandidateLastEntry().getTerm() == 0
                ? PeerState.EMPTY_LOG
                : TermIndex.valueOf(request.getCandidateLastEntry());
        if (request.getCandidateTerm() <= termBound || lastEntry.compareTo(logBound) < 0) {
            throw new IOException("the replica cannot prove that a vote in term " + request.getCandidateTerm()
                    + " for a log that ends at " + lastEntry + " is safe");
        }
    }

    /** Returns how far a candidate's log must reach to get this replica's vote. */
    synchronized TermIndex getRequiredEntry(TermIndex ownLastEntry) {
        return ownLastEntry.compareTo(logBound) >= 0 ? ownLastEntry : logBound;
    }
}
