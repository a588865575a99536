package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MINUTES;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replica that was last caught breaking the protocol. This replica asks to skip every view that it would lead. */
final class Accusation {
    private static final Logger LOG = LoggerFactory.getLogger(Accusation.class);
    private static final long DURATION_NS = MINUTES.toNanos(10);

    private final Peers peers;
    private int accused = -1;
    private String reason = "";
    private long accusedNs;

    Accusation(Peers peers) {
        this.peers = peers;
    }

    void accuse(int replica, String newReason) {
        if (findReason(replica) == null) {
            LOG.warn("Replica {} has broken the protocol: {}", replica, newReason);
            accused = replica;
            reason = newReason;
            accusedNs = peers.getNowNs();
        }
    }

    @Nullable
    String findReason(int replica) {
        return replica == accused && peers.getNowNs() - accusedNs < DURATION_NS ? reason : null;
    }
}
