package io.bulkhead.replay;

import io.bulkhead.attestation.wire.Output;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;

/** Encodes outputs of one generation, and holds them until the appends that they rely on are committed. Thread-safe. */
final class OutputGate {
    private record HeldEffect(long requiredCount, Runnable release) {}

    private final long generation;
    private final PeerEndpoint peers;
    private final Executor encoder;
    private final ArrayDeque<HeldEffect> heldEffects = new ArrayDeque<>();

    /** Negative until the store from which the generation started is committed. */
    private long committedCount = -1;

    OutputGate(long generation, PeerEndpoint peers, Executor encoder) {
        this.generation = generation;
        this.peers = peers;
        this.encoder = encoder;
    }

    void addOutputs(List<PendingOutput> outputs, long requiredCount) {
        encoder.execute(() -> {
            for (PendingOutput pending : outputs) {
                pending.header().setGeneration(generation);
                Output output = pending.encode();
                String origin = pending.origin();
                addEffect(requiredCount, () -> peers.sendOutput(origin, output));
            }
        });
    }

    synchronized void setCommittedCount(long count) {
        committedCount = count;
        releaseEffects();
    }

    synchronized void addEffect(long requiredCount, Runnable release) {
        heldEffects.add(new HeldEffect(requiredCount, release));
        releaseEffects();
    }

    private void releaseEffects() {
        while (!heldEffects.isEmpty() && heldEffects.element().requiredCount <= committedCount) {
            heldEffects.remove().release.run();
        }
    }
}
