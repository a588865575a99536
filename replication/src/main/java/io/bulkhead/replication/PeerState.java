package io.bulkhead.replication;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells a peer that is recovering or is looking for a leader.
 *
 * @param lastEntry the end of its log
 * @param leaderId the live leader or candidate that it supports, possibly itself, or the empty string
 * @param requiredEntry how far a candidate's log must reach to get its vote
 * @param damaged whether it discarded a corrupt disk and has not caught up since
 * @param callerAtStop the state in which the caller last stopped, if this replica holds it in its {@link StopRecords}
 */
record PeerState(
        long term,
        TermIndex lastEntry,
        String leaderId,
        TermIndex requiredEntry,
        boolean damaged,
        @Nullable PeerState callerAtStop) {
    static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, -1);

    /** The {@code requiredEntry} of a replica that votes for nobody. */
    static final TermIndex UNREACHABLE_ENTRY = TermIndex.valueOf(Long.MAX_VALUE, Long.MAX_VALUE);

    static PeerState parse(byte[] bytes) throws IOException {
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
        return new PeerState(
                input.readLong(),
                TermIndex.valueOf(input.readLong(), input.readLong()),
                input.readUTF(),
                TermIndex.valueOf(input.readLong(), input.readLong()),
                input.readBoolean(),
                input.available() > 0 ? parse(input.readAllBytes()) : null);
    }

    byte[] toByteArray() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.writeLong(term);
        output.writeLong(lastEntry.getTerm());
        output.writeLong(lastEntry.getIndex());
        output.writeUTF(leaderId);
        output.writeLong(requiredEntry.getTerm());
        output.writeLong(requiredEntry.getIndex());
        output.writeBoolean(damaged);
        if (callerAtStop != null) {
            output.write(callerAtStop.toByteArray());
        }
        return bytes.toByteArray();
    }

    PeerState withCallerAtStop(@Nullable PeerState state) {
        return new PeerState(term, lastEntry, leaderId, requiredEntry, damaged, state);
    }

    /** Returns this state with a term and a last entry of at least those of {@code other}. */
    PeerState raiseTo(PeerState other) {
        return new PeerState(
                Math.max(term, other.term),
                lastEntry.compareTo(other.lastEntry) >= 0 ? lastEntry : other.lastEntry,
                leaderId,
                requiredEntry,
                damaged,
                callerAtStop);
    }

    boolean wouldVoteFor(TermIndex candidateLastEntry) {
        return candidateLastEntry.compareTo(requiredEntry) >= 0;
    }

    String describeDisk() {
        return lastEntry.equals(EMPTY_LOG)
                ? "has no entry"
                : "has entry " + lastEntry.getIndex() + " of term " + lastEntry.getTerm();
    }
}
