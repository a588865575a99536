package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bulkhead.agreement.wire.Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a generation ends, and starts the next. A replica that does not execute always asks for a new one, which
 * takes two such requests: so a liar cannot force a generation, and two honest replicas always execute.
 */
final class Generations {
    private static final Logger LOG = LoggerFactory.getLogger(Generations.class);
    private static final Certificate NONE = Certificate.getDefaultInstance();

    /** How long a restarted replica waits for a moment at which a new generation does the least harm. */
    private static final long MAX_POSTPONEMENT_NS = SECONDS.toNanos(5);

    private final Replica replica;
    private final Peers peers;
    private final Store store;
    private final Recovery recovery;
    private final Application application;
    private @Nullable Generation current;
    private Certificate complaint = NONE;
    private long postponedNs;

    Generations(Replica replica, Recovery recovery, Application application) {
        this.replica = replica;
        this.recovery = recovery;
        this.application = application;
        peers = replica.peers();
        store = replica.store();
    }

    /** Returns null until a quorum has entered the generation. */
    @Nullable
    Generation getCurrent() {
        return current;
    }

    Certificate getComplaint() {
        return complaint;
    }

    void step() {
        followPeers();
        if (recovery.isComplete()) {
            updateComplaint();
            countComplaints();
            // With a quorum's record of the generation, a later process of this replica learns of its promise.
            if (current == null && getNumber() > 0 && isDurableOnQuorum()) {
                current = new Generation(getNumber(), replica, application, isRestarted());
            }
        }
    }

    private long getNumber() {
        return store.getState().getGeneration();
    }

    private boolean isRestarted() {
        return getNumber() <= recovery.getLastPriorGeneration()
                || store.getState().getRestored();
    }

    private boolean isDurableOnQuorum() {
        int peerCount = peers.count(peer -> peer.getStatus().getGeneration() == getNumber()
                && peer.getStatus().getGenerationDurable());
        return store.getDurableState().getGeneration() == getNumber() && 1 + peerCount >= Quorums.QUORUM;
    }

    private void followPeers() {
        for (Peer peer : peers.getAll()) {
            long claimed = peer.getStatus().getGeneration();
            if (claimed > getNumber()
                    && (store.getState().getRestored() || recovery.isForced())
                    && claimed
                            <= MILLISECONDS.toMicros(replica.clock().getWallTimeMs() + Voter.MAX_WALL_CLOCK_ERROR_MS)) {
                // Each replica's restore took its generation from the time, so the group follows the last one. A
                // forced recovery may meet a generation whose proof has only revoked signatures.
                enterGeneration(claimed, NONE);
            } else if (claimed > getNumber()) {
                enterIfProven(
                        claimed, startTally(claimed - 1).add(peer.getStatus().getGenerationProof(), peer.getIndex()));
            }
        }
        long claimed = Quorums.findHighestReachedBy(
                Quorums.WEAK_QUORUM,
                peers.getAll().stream().mapToLong(peer -> peer.getStatus().getGeneration()));
        if (claimed > getNumber()) {
            enterGeneration(claimed, NONE);
        }
    }

    private void updateComplaint() {
        String reason = null;
        if (isRestarted()) {
            postponedNs += peers.getStepNs();
            // A peer that is still recovering would miss the new generation too.
            boolean isPeerRecovering =
                    peers.count(peer -> peers.isLive(peer) && peer.getStatus().getRecovering()) > 0;
            reason = isPeerRecovering && postponedNs < MAX_POSTPONEMENT_NS ? null : "it has restarted";
        } else if (current != null && current.execution.isStopped()) {
            reason = "it has stopped executing";
        } else if (current != null && current.isStalled()) {
            reason = "no batch commits";
        }
        if (reason == null) {
            complaint = NONE;
        } else if (Certifier.isPresent(complaint)) {
            complaint = replica.certifier().renewSignature(complaint);
        } else {
            LOG.info("This replica asks for an end to generation {}: {}", getNumber(), reason);
            complaint = replica.certifier().sign(Statements.createGenerationComplaint(getNumber()), reason);
        }
    }

    private void countComplaints() {
        Certifier.Tally tally = startTally(getNumber()).add(complaint, peers.getSelf());
        for (Peer peer : peers.getAll()) {
            if (peers.isLive(peer)) {
                tally.add(peer.getStatus().getGenerationComplaint(), peer.getIndex());
            }
        }
        enterIfProven(getNumber() + 1, tally);
    }

    private Certifier.Tally startTally(long endedGeneration) {
        return replica.certifier()
                .startTally(Statements.createGenerationComplaint(endedGeneration), Quorums.WEAK_QUORUM);
    }

    private void enterIfProven(long number, Certifier.Tally complaints) {
        Certificate proof = complaints.toCertificate();
        if (proof != null) {
            enterGeneration(number, proof);
        }
    }

    private void enterGeneration(long number, Certificate proof) {
        if (current != null) {
            current.execution.stop("generation " + number + " begins");
        }
        current = null;
        complaint = NONE;
        replica.base().clear();
        store.setGeneration(number, proof);
        LOG.info("Entered generation {}", number);
    }
}
