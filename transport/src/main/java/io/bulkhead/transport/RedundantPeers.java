package io.bulkhead.transport;

/** Connections of which the others mask the silence of one, such as those to the parent's replicas. Thread-safe. */
public final class RedundantPeers {
    private volatile long receivedNs = System.nanoTime();

    void recordReceipt(long nowNs) {
        receivedNs = nowNs;
    }

    boolean hasReceiptSince(long sinceNs) {
        return receivedNs - sinceNs > 0;
    }
}
