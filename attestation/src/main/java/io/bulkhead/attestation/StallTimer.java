package io.bulkhead.attestation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a session without progress is replaced. Each new session costs the parent a resynchronization, so with a
 * fixed timeout a busy parent might never catch up. Ticks are counted, so that a pause of this process ends nothing.
 */
final class StallTimer {
    /** Five times the replicas' keep-alive interval. */
    private static final long MIN_TIMEOUT_TICKS = 5_000 / QuorumClient.TICK_INTERVAL_MS;

    private static final long MAX_TIMEOUT_TICKS = 8 * MIN_TIMEOUT_TICKS;

    /** As long as the replicas remember a lost connection. */
    private static final long LOSS_LIFETIME_TICKS = 30_000 / QuorumClient.TICK_INTERVAL_MS;

    /** Covers one late report. */
    private static final long BACKLOG_LIFETIME_TICKS = 2_500 / QuorumClient.TICK_INTERVAL_MS;

    private final Map<String, Long> backlogTicksByReplica = new HashMap<>();
    private final Set<String> reconnectedReplicas = new HashSet<>();
    private final Map<String, Long> lossTicksByReplica = new HashMap<>();
    private long tickCount;
    private long timeoutTicks = MIN_TIMEOUT_TICKS;
    private long stalledTicks;

    /** For how long the shortest timeout would have sufficed for this session. */
    private long timelyTicks;

    void startSession() {
        lossTicksByReplica.clear();
        stalledTicks = 0;
        timelyTicks = 0;
    }

    void recordProgress() {
        stalledTicks = 0;
    }

    /** While more replicas report a backlog than may lie, no message need be lost, and the longest timeout applies. */
    void recordBacklog(String replica) {
        backlogTicksByReplica.put(replica, tickCount);
    }

    /** A lost message is the likelier cause of a stall once more replicas have reconnected than may lie. */
    void recordConnection(String replica) {
        if (reconnectedReplicas.add(replica) && reconnectedReplicas.size() >= QuorumClient.QUORUM_SIZE) {
            timeoutTicks = MIN_TIMEOUT_TICKS;
        }
    }

    /** Returns whether this is the second replica. The parent then closes the session, and its notice may be lost too. */
    boolean recordConnectionLoss(String replica) {
        lossTicksByReplica.values().removeIf(tick -> tickCount - tick > LOSS_LIFETIME_TICKS);
        lossTicksByReplica.put(replica, tickCount);
        return lossTicksByReplica.size() >= QuorumClient.QUORUM_SIZE;
    }

    /** Returns whether the timeout has expired, and then doubles it. */
    boolean advanceTick() {
        tickCount++;
        stalledTicks++;
        timelyTicks = stalledTicks > MIN_TIMEOUT_TICKS ? 0 : timelyTicks + 1;
        if (timelyTicks >= MAX_TIMEOUT_TICKS) {
            timeoutTicks = MIN_TIMEOUT_TICKS;
        }
        backlogTicksByReplica.values().removeIf(tick -> tickCount - tick > BACKLOG_LIFETIME_TICKS);
        boolean hasBacklog = backlogTicksByReplica.size() >= QuorumClient.QUORUM_SIZE;
        if (stalledTicks <= (hasBacklog ? MAX_TIMEOUT_TICKS : timeoutTicks)) {
            return false;
        }
        timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
        reconnectedReplicas.clear();
        return true;
    }
}
