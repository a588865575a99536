package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bulkhead.agreement.wire.ReplicaMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The other three replicas, and the local time of the present step, which counts from the first. */
final class Peers {
    /** A longer gap between two steps is this process's own stall, for which no peer is penalized. */
    private static final long MAX_COUNTED_STEP_NS = MILLISECONDS.toNanos(20);

    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(1);

    /** An exchange of the protocol is at most two round trips; the rest is slack. */
    private static final int ROUND_TRIP_FACTOR = 4;

    private final int self;
    private final Effects effects;
    private final List<Peer> peers;
    private long nowNs;
    private long stepNs;

    Peers(int self, Effects effects) {
        this.self = Objects.checkIndex(self, Quorums.REPLICA_COUNT);
        this.effects = effects;
        peers = IntStream.range(0, Quorums.REPLICA_COUNT)
                .filter(index -> index != self)
                .mapToObj(Peer::new)
                .toList();
    }

    int getSelf() {
        return self;
    }

    List<Peer> getAll() {
        return peers;
    }

    Peer getPeer(int index) {
        if (index == self) {
            throw new IllegalArgumentException("index " + index + " is this replica's own");
        }
        return peers.get(index < self ? index : index - 1);
    }

    /** Returns the next live peer after replica {@code index}, or the next peer if none is live. */
    Peer findNextPeer(int index) {
        return peers.stream()
                .min(Comparator.comparing((Peer peer) -> !isLive(peer))
                        .thenComparingInt(peer -> Math.floorMod(peer.getIndex() - index - 1, Quorums.REPLICA_COUNT)))
                .orElseThrow();
    }

    int count(Predicate<Peer> condition) {
        int count = 0;
        for (Peer peer : peers) {
            count += condition.test(peer) ? 1 : 0;
        }
        return count;
    }

    boolean isLive(Peer peer) {
        return peer.isConnected() && nowNs - peer.getReceivedNs() < extendTimeout(SILENCE_TIMEOUT_NS);
    }

    /** Adds an allowance for the present load. It follows the median peer, so a liar can choose only an honest value. */
    long extendTimeout(long timeoutNs) {
        long first = peers.get(0).getRoundTripNs();
        long second = peers.get(1).getRoundTripNs();
        long third = peers.get(2).getRoundTripNs();
        long median = Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
        return timeoutNs + ROUND_TRIP_FACTOR * median;
    }

    void advanceTime(long newNowNs) {
        stepNs = Math.min(newNowNs - nowNs, MAX_COUNTED_STEP_NS);
        nowNs = newNowNs;
    }

    long getNowNs() {
        return nowNs;
    }

    /** Returns the time since the step before, less this process's own stalls. */
    long getStepNs() {
        return stepNs;
    }

    /** Returns false while {@code requester} has had more replies than its share. Its request is then dropped. */
    boolean mayRequest(int requester) {
        return getPeer(requester).mayRequest(nowNs);
    }

    /** Sends nothing if {@code byteCount} is 0. */
    void sendReply(int requester, ReplicaMessage.Builder reply, long byteCount) {
        if (byteCount > 0) {
            getPeer(requester).chargeReply(byteCount, nowNs);
            send(requester, reply);
        }
    }

    void send(int replica, ReplicaMessage.Builder message) {
        effects.send(replica, message.build());
    }
}
