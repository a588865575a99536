package io.bulkhead.replay;

import io.bulkhead.attestation.wire.Output;
import java.util.ArrayDeque;

/** Holds the effects of one generation's batches until the appends that they rely on are committed. */
final class OutputGate {
    private record HeldEffect(long requiredCount, Runnable release) {}

    private final long generation;
    private final PeerEndpoint peers;
    private final Ordering ordering;
    private final ArrayDeque<HeldEffect> heldEffects = new ArrayDeque<>();

    /** Negative until the store from which the generation started is committed. */
    private long committedCount = -1;

    OutputGate(long generation, PeerEndpoint peers, Ordering ordering) {
        this.generation = generation;
        this.peers = peers;
        this.ordering = ordering;
    }

    void addResult(Execution.Result result) {
        for (PendingOutput pending : result.outputs()) {
            pending.header().setGeneration(generation);
            Output output = pending.encode();
            String origin = pending.origin();
            addEffect(result.requiredCount(), () -> peers.sendOutput(origin, output));
        }
        String endReason = result.endReason();
        if (endReason != null) {
            addEffect(result.requiredCount(), () -> ordering.stopExecuting(generation, endReason));
        }
    }

    void setCommittedCount(long count) {
        committedCount = count;
        releaseEffects();
    }

    private void addEffect(long requiredCount, Runnable release) {
        heldEffects.add(new HeldEffect(requiredCount, release));
        releaseEffects();
    }

    private void releaseEffects() {
        while (!heldEffects.isEmpty() && heldEffects.element().requiredCount <= committedCount) {
            heldEffects.remove().release.run();
        }
    }
}
