package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Paces the requests for something that is missing. It is usually on its way, so the first one waits too. */
final class Retry {
    private static final long FIRST_DELAY_NS = MILLISECONDS.toNanos(5);
    private static final long INTERVAL_NS = MILLISECONDS.toNanos(40);

    private final Peers peers;
    private long dueNs;
    private int attemptCount;

    Retry(Peers peers) {
        this.peers = peers;
    }

    /** Returns whether to send a request now. */
    boolean takeAttempt() {
        long nowNs = peers.getNowNs();
        if (dueNs == 0) {
            // Under load, the origin's own copy is later too, and a second one adds to the load.
            dueNs = nowNs + FIRST_DELAY_NS + peers.extendTimeout(0) / 8;
        }
        if (nowNs < dueNs) {
            return false;
        }
        dueNs = nowNs + peers.extendTimeout(INTERVAL_NS);
        attemptCount++;
        return true;
    }

    boolean isRepeated() {
        return attemptCount > 1;
    }

    /** Lets the next request go at once, if one has been sent. */
    void recordReply() {
        if (attemptCount > 0) {
            attemptCount = 0;
            dueNs = peers.getNowNs();
        }
    }

    void reset() {
        dueNs = 0;
        attemptCount = 0;
    }
}
