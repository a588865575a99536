package io.bulkhead.agreement;

import io.bulkhead.agreement.wire.Statement;
import io.bulkhead.agreement.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * How much of this replica's chain one peer has on disk, in one generation. Comparing digests, and not only indexes,
 * keeps two pairs of replicas that execute differently, as in a rolling upgrade, from both committing.
 */
final class Acknowledgement {
    private final Peer peer;
    private final long generation;
    private long incarnation;
    private long confirmedIndex;

    /** A tip beyond the local chain. It stays fixed, since the peer's latest one may always be beyond it. */
    private @Nullable Statement unconfirmed;

    Acknowledgement(Peer peer, long generation) {
        this.peer = peer;
        this.generation = generation;
    }

    long confirmIndex(EntryChain chain) {
        Status status = peer.getStatus();
        // The peer's new process may have another disk.
        if (status.getIncarnation() != incarnation) {
            incarnation = status.getIncarnation();
            confirmedIndex = 0;
            unconfirmed = null;
        }
        if (unconfirmed != null && compareTip(unconfirmed, chain)) {
            unconfirmed = null;
        }
        Statement tip = status.getDurableTip();
        boolean isAcknowledged =
                status.getGeneration() == generation && tip.getGeneration() == generation && !status.getRecovering();
        if (isAcknowledged && !compareTip(tip, chain) && unconfirmed == null) {
            unconfirmed = tip;
        }
        return confirmedIndex;
    }

    /** Returns false if {@code chain} does not reach {@code tip} yet. */
    private boolean compareTip(Statement tip, EntryChain chain) {
        if (chain.findEntry(tip.getIndex(), tip.getDigest()) != null) {
            confirmedIndex = Math.max(confirmedIndex, tip.getIndex());
        }
        return tip.getIndex() <= chain.getLastIndex();
    }
}
