package io.bulkhead.attestation;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides when a session without progress is replaced. Each new session costs the parent a resynchronization, so with a
 * fixed timeout a busy parent might never catch up. Ticks are counted, so that a pause of this process ends nothing.
 */
final class StallTimer {
    /** Five times the replicas' keep-alive interval. */
    private static final long MIN_TIMEOUT_TICKS = 5_000 / QuorumClient.TICK_INTERVAL_MS;

    private static final long MAX_TIMEOUT_TICKS = 8 * MIN_TIMEOUT_TICKS;

    private final Set<String> reconnectedReplicas = new HashSet<>();
    private long timeoutTicks = MIN_TIMEOUT_TICKS;
    private long stalledTicks;

    void restart() {
        stalledTicks = 0;
    }

    void resetTimeout() {
        timeoutTicks = MIN_TIMEOUT_TICKS;
    }

    /** A lost message is the likelier cause of a stall once more replicas have reconnected than may lie. */
    void recordConnection(String replica) {
        if (reconnectedReplicas.add(replica) && reconnectedReplicas.size() >= QuorumClient.QUORUM_SIZE) {
            resetTimeout();
        }
    }

    /** Returns whether the timeout has expired, and then doubles it if {@code hasUnexecutedInputs}. */
    boolean advanceTick(boolean hasUnexecutedInputs) {
        if (++stalledTicks <= timeoutTicks) {
            return false;
        }
        if (hasUnexecutedInputs) {
            timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
            reconnectedReplicas.clear();
        }
        return true;
    }
}
