package io.bulkhead.replication;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the leader is alive. A closed connection means at once that it is not. Silence means so after a
 * timeout, which grows while this replica's own threads wake late: an overloaded machine delays heartbeats too.
 */
final class FailureDetector {
    /** A heartbeat needs several threads to be scheduled in turn, and may wait for a starved garbage collector. */
    private static final int SCHEDULING_DELAY_FACTOR = 20;

    /** Caps the timeout at about 9 s, and the effect of one long pause of this process. */
    private static final long MAX_SCHEDULING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final double DELAY_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);

    private final long baseTimeoutNs;
    private volatile long schedulingDelayNs;

    // Guarded by this.
    private String leaderId = "";
    private long lastContactNs = System.nanoTime();
    private boolean requestRunning;

    FailureDetector(Tuning tuning) {
        baseTimeoutNs = tuning.electionTimeout().toNanos();
    }

    long getTimeoutNs() {
        return baseTimeoutNs + SCHEDULING_DELAY_FACTOR * schedulingDelayNs;
    }

    /** Records that a sleep of {@code requestedNs} took {@code elapsedNs}. Called by one thread. */
    void recordSleep(long requestedNs, long elapsedNs) {
        long decayedNs = (long) (schedulingDelayNs * Math.pow(0.5, elapsedNs / DELAY_HALF_LIFE_NS));
        schedulingDelayNs = Math.max(decayedNs, Math.min(elapsedNs - requestedNs, MAX_SCHEDULING_DELAY_NS));
    }

    /** The leader sends nothing while it waits for this replica's disk, so that time does not count as silence. */
    synchronized void setRequestRunning(boolean running) {
        requestRunning = running;
    }

    /** Records an accepted request from a leader, a vote for a candidate, or a handover to a successor. */
    synchronized void recordContact(String peerId, long nowNs) {
        leaderId = peerId;
        lastContactNs = nowNs;
    }

    /** Records the arrival of a part of a request, which may take longer than the timeout on a slow link. */
    synchronized void recordProgress(String peerId, long nowNs) {
        if (leaderId.equals(peerId)) {
            lastContactNs = nowNs;
        }
    }

    synchronized void recordDisconnection(String peerId) {
        if (leaderId.equals(peerId)) {
            leaderId = "";
        }
    }

    /** Returns when the leader's present silence will be too long. */
    synchronized long getDeadlineNs() {
        return lastContactNs + getTimeoutNs();
    }

    /** Returns the ID of the leader, or the empty string if none is known to be alive. */
    synchronized String getLiveLeaderId(long nowNs) {
        return requestRunning || nowNs - lastContactNs < getTimeoutNs() ? leaderId : "";
    }
}
