package io.bulkhead.replication;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the leader is alive. A closed connection means at once that it is not. Silence means so after a few
 * heartbeats if the leader has been punctual, and later while its heartbeats or this replica's own threads are late. See
 * journal/warm-takeover.md.
 */
final class FailureDetector {
    /** A heartbeat needs several threads to be scheduled in turn, and may wait for a starved garbage collector. */
    private static final int SCHEDULING_DELAY_FACTOR = 20;

    /** Caps the timeout at about 9 s, and the effect of one long pause of this process. */
    private static final long MAX_SCHEDULING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Jitter of some milliseconds is normal. More predicts far longer pauses, so the limit of silence grows with its square. */
    private static final double JITTER_UNIT_NS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final double DELAY_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final double LATENESS_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(4);
    private static final int JITTER_FACTOR = 3;

    /** After a leader was replaced for its silence. A machine that has paused it once is likely to pause its successor. */
    private static final long BACK_OFF_NS = TimeUnit.MINUTES.toNanos(10);

    private final long baseTimeoutNs;
    private final long heartbeatIntervalNs;
    private volatile long schedulingDelayNs;

    // Guarded by this.
    private String leaderId = "";
    private long lastContactNs = System.nanoTime();
    private long firstContactNs = lastContactNs;
    private boolean requestRunning;
    private boolean isBackingOff;

    /** By how much the gaps between the leader's requests have recently exceeded a heartbeat. Rises at once, and decays. */
    private long latenessNs;

    FailureDetector(Tuning tuning) {
        baseTimeoutNs = tuning.electionTimeout().toNanos();
        heartbeatIntervalNs = tuning.heartbeatInterval().toNanos();
    }

    /** Returns the election timeout, which is the unit of all other timeouts and the longest silence of a live leader. */
    long getTimeoutNs() {
        return baseTimeoutNs + SCHEDULING_DELAY_FACTOR * schedulingDelayNs;
    }

    /** Returns for how long the present leader may be silent. */
    synchronized long getSilenceLimitNs() {
        if (isBackingOff) {
            return getTimeoutNs();
        }
        long jitterNs = latenessNs + schedulingDelayNs;
        long allowanceNs = (long) (JITTER_FACTOR * jitterNs * (1 + jitterNs / JITTER_UNIT_NS));

        return Math.min(getTimeoutNs(), getMinLimitNs() + allowanceNs);
    }

    private long getMinLimitNs() {
        return Math.max(heartbeatIntervalNs * 5 / 2, baseTimeoutNs / 4);
    }

    /** Records that a sleep of {@code requestedNs} took {@code elapsedNs}. Called by one thread. */
    void recordSleep(long requestedNs, long elapsedNs) {
        schedulingDelayNs = Math.max(
                decayDelay(schedulingDelayNs, elapsedNs, DELAY_HALF_LIFE_NS),
                Math.min(elapsedNs - requestedNs, MAX_SCHEDULING_DELAY_NS));
    }

    private static long decayDelay(long delayNs, long elapsedNs, double halfLifeNs) {
        return (long) (delayNs * Math.pow(0.5, Math.max(0, elapsedNs) / halfLifeNs));
    }

    /** The leader sends nothing while it waits for this replica's disk, so that time does not count as silence. */
    synchronized void setRequestRunning(boolean running) {
        requestRunning = running;
    }

    /**
     * Records an accepted request from a leader, a vote for a candidate, or a handover to a successor. A new leader starts with
     * the whole election timeout, so one failover does not cause the next.
     */
    synchronized void recordContact(String peerId, long nowNs) {
        long gapNs = nowNs - lastContactNs;
        if (leaderId.equals(peerId)) {
            long latestNs = requestRunning ? 0 : Math.min(gapNs - heartbeatIntervalNs, baseTimeoutNs);
            latenessNs = Math.max(decayDelay(latenessNs, gapNs, LATENESS_HALF_LIFE_NS), latestNs);
            isBackingOff &= nowNs - firstContactNs < BACK_OFF_NS;
        } else {
            // A candidate that has lost its election was heard only briefly.
            isBackingOff |=
                    !leaderId.isEmpty() && gapNs >= getMinLimitNs() && lastContactNs - firstContactNs > baseTimeoutNs;
            latenessNs = getInitialLatenessNs();
            firstContactNs = nowNs;
        }
        leaderId = peerId;
        lastContactNs = nowNs;
    }

    /** Records the arrival of a part of a request, which may take longer than the timeout on a slow link. */
    synchronized void recordProgress(String peerId, long nowNs) {
        if (leaderId.equals(peerId)) {
            recordContact(peerId, nowNs);
        }
    }

    /** Gives the leader the whole election timeout for some seconds, as if it were new. */
    synchronized void recordPauseWarning(String peerId) {
        if (leaderId.equals(peerId)) {
            latenessNs = Math.max(latenessNs, getInitialLatenessNs());
        }
    }

    private long getInitialLatenessNs() {
        return baseTimeoutNs / 10;
    }

    synchronized void recordDisconnection(String peerId) {
        if (leaderId.equals(peerId)) {
            leaderId = "";
        }
    }

    /** Returns when the leader's present silence will be too long. */
    synchronized long getDeadlineNs() {
        return lastContactNs + getSilenceLimitNs();
    }

    /** Returns the ID of the leader, or the empty string if none is known to be alive. */
    synchronized String getLiveLeaderId(long nowNs) {
        return requestRunning || nowNs - lastContactNs < getSilenceLimitNs() ? leaderId : "";
    }
}
