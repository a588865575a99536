package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.bulkhead.agreement.wire.Status;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A clock that the replicas keep together, so that followers can check a leader's time stamps without synchronized
 * system clocks. Each round moves it to the middle of the readings that remain without the highest and the lowest.
 */
final class GroupClock {
    private static final long ROUND_NS = MILLISECONDS.toNanos(100);

    /** Far above the lead that a leader may give its time stamps, so that it cannot push this clock forward. */
    private static final long MAX_ORDERED_LEAD_NS = MILLISECONDS.toNanos(1_000);

    private final Peers peers;
    private final Map<Integer, Long> offsetsNsByReplica = new TreeMap<>();
    private long offsetNs;
    private long wallTimeMs;
    private long roundStartNs;
    private boolean isStarted;
    private boolean isSynchronized;

    GroupClock(Peers peers) {
        this.peers = peers;
    }

    long getTimeNs() {
        return peers.getNowNs() + offsetNs;
    }

    long getWallTimeMs() {
        return wallTimeMs;
    }

    boolean isSynchronized() {
        return isSynchronized;
    }

    /** The peer's clock is known only to within the round trip, so the reading is the nearest one to this clock. */
    void recordReading(Peer peer) {
        Status status = peer.getStatus();
        if (peer.hasAnswered() && !(isSynchronized && status.getRecovering())) {
            long lowestNs = status.getTiming().getGroupTimeNs() - peers.getNowNs();
            long highestNs = lowestNs + Peer.measureRoundTripNs(status, peers.getNowNs());
            offsetsNsByReplica.put(peer.getIndex(), Math.max(lowestNs, Math.min(offsetNs, highestNs)));
        }
    }

    /**
     * Restarted replicas can pull this clock back, behind a time that a quorum has ordered. The controller's time would then
     * stand still, and none of its timers would expire.
     */
    void catchUp(long orderedTimeNs) {
        if (orderedTimeNs - getTimeNs() > MAX_ORDERED_LEAD_NS) {
            offsetNs = orderedTimeNs - peers.getNowNs();
        }
    }

    void step(long newWallTimeMs) {
        wallTimeMs = newWallTimeMs;
        if (!isStarted) {
            isStarted = true;
            offsetNs = MILLISECONDS.toNanos(wallTimeMs);
        }
        if (peers.getNowNs() - roundStartNs < ROUND_NS) {
            return;
        }
        roundStartNs = peers.getNowNs();
        offsetsNsByReplica.put(peers.getSelf(), offsetNs);
        if (offsetsNsByReplica.size() >= Quorums.QUORUM) {
            List<Long> sorted = offsetsNsByReplica.values().stream().sorted().toList();
            offsetNs = sorted.get(1) + (sorted.get(sorted.size() - 2) - sorted.get(1)) / 2;
            isSynchronized = true;
        }
        offsetsNsByReplica.clear();
    }
}
