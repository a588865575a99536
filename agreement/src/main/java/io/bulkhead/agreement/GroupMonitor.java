package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether the group makes progress, and what it lacks. It only reports: the protocol does not depend on it. */
final class GroupMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMonitor.class);
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(100);
    /** Longer than a reconnection, or a change of the leader or the generation. */
    private static final long MIN_FAULT_DURATION_NS = SECONDS.toNanos(3);

    private static final long LOG_INTERVAL_NS = SECONDS.toNanos(30);
    private static final long MAX_CLOCK_SKEW_MS = MINUTES.toMillis(2);

    private final Replica replica;
    private final Peers peers;
    private final Recovery recovery;
    private final long[] healthyNs = new long[Quorums.REPLICA_COUNT];
    private Map<Integer, PeerFault> faults = Map.of();
    private Position committed = Position.START;
    private long stallNs;
    private long nextCheckNs;
    private long nextLogNs;

    GroupMonitor(Replica replica, Recovery recovery) {
        this.replica = replica;
        this.recovery = recovery;
        peers = replica.peers();
    }

    /** Returns the faults that have lasted, by replica index. */
    Map<Integer, PeerFault> getFaults() {
        return faults;
    }

    boolean hasQuorum() {
        return stallNs < MIN_FAULT_DURATION_NS && 1 + peers.count(peers::isLive) >= Quorums.QUORUM;
    }

    boolean isDiskStalled() {
        return replica.store().getWriteAgeNs() >= MIN_FAULT_DURATION_NS;
    }

    void step(@Nullable Generation current) {
        Position position = current == null || current.views.getCommittedIndex() == 0 || !current.views.hasJoined()
                ? committed
                : new Position(current.getNumber(), current.views.getCommittedIndex());
        stallNs = position.equals(committed) ? stallNs + peers.getStepNs() : 0;
        committed = position;
        long nowNs = peers.getNowNs();
        if (nowNs >= nextCheckNs) {
            nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            updateFaults();
            if ((stallNs >= MIN_FAULT_DURATION_NS || isDiskStalled()) && nowNs >= nextLogNs) {
                nextLogNs = nowNs + LOG_INTERVAL_NS;
                LOG.warn("{} Faults, by replica index: {}", explainWait(), faults);
            }
        }
    }

    private String explainWait() {
        if (isDiskStalled()) {
            return "The disk has not completed a write for several seconds, so this replica adds no redundancy.";
        }
        return recovery.isComplete()
                ? "No batch commits, so this replica serves no request. The group needs three connected replicas: start or replace the missing ones."
                : "This replica cannot prove that its disk is current until it has caught up with all three peers. Start or replace the missing ones, or, if one is lost or several were replaced, run 'bulkhead replica force-recovery', which keeps all that the answering replicas have.";
    }

    private void updateFaults() {
        Map<Integer, PeerFault> lasting = new TreeMap<>();
        for (Peer peer : peers.getAll()) {
            PeerFault fault = findFault(peer);
            if (fault == null) {
                healthyNs[peer.getIndex()] = peers.getNowNs();
            } else if (peers.getNowNs() - healthyNs[peer.getIndex()] >= MIN_FAULT_DURATION_NS) {
                lasting.put(peer.getIndex(), fault);
                if (faults.get(peer.getIndex()) != fault) {
                    LOG.warn("Replica {} adds no redundancy: {}", peer.getIndex(), fault.getDescription());
                }
            }
        }
        faults = Collections.unmodifiableMap(lasting);
    }

    private @Nullable PeerFault findFault(Peer peer) {
        if (peer.hasOtherVersion()) {
            return PeerFault.OTHER_VERSION;
        }
        if (!peers.isLive(peer)
                || !peer.hasAnswered()
                || peer.getStatus().getTiming().getHeldNs() > MIN_FAULT_DURATION_NS) {
            return PeerFault.UNREACHABLE;
        }
        if (!peer.getStatus().hasOrdering()) {
            return PeerFault.RECOVERING;
        }
        if (Math.abs(peer.getStatus().getTiming().getWallTimeMs()
                        - replica.clock().getWallTimeMs())
                > MAX_CLOCK_SKEW_MS) {
            return PeerFault.CLOCK_SKEWED;
        }
        return peer.getStatus().getFailed() ? PeerFault.DIVERGED : null;
    }
}
