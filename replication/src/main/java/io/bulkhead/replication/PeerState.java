package io.bulkhead.replication;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a replica tells a peer that is recovering or is looking for a leader.
 *
 * @param lastEntry the end of its log
 * @param leaderId the live leader or candidate that it supports, possibly itself, or the empty string
 * @param requiredEntry how far a candidate's log must reach to get its vote
 * @param damaged whether it discarded a corrupt disk and has not caught up since
 */
record PeerState(long term, TermIndex lastEntry, String leaderId, TermIndex requiredEntry, boolean damaged) {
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
                input.readBoolean());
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
        return bytes.toByteArray();
    }

    boolean wouldVoteFor(TermIndex candidateLastEntry) {
        return candidateLastEntry.compareTo(requiredEntry) >= 0;
    }
}
