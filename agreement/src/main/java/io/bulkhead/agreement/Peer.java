package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.bulkhead.agreement.wire.Status;
import io.bulkhead.agreement.wire.Timing;
import io.bulkhead.replication.TokenBucket;
import java.util.List;
import java.util.stream.Stream;

/** What this replica knows of another. All of it is that replica's own claim, except for the times of arrival. */
final class Peer {
    /** Bounds the effect of one long pause on the timeouts. */
    private static final long MAX_ROUND_TRIP_NS = MILLISECONDS.toNanos(500);

    private static final long ROUND_TRIP_DECAY_NS = SECONDS.toNanos(2);

    private final int index;
    private Status status = Status.getDefaultInstance();
    private Status received = Status.getDefaultInstance();
    private long receivedNs;
    private long roundTripNs;
    /** A small request can ask for a large reply. The burst is a whole storm's input. */
    private final TokenBucket replyBytes = TokenBucket.withRate(64 << 20, 125_000_000);
    /** Spreads that burst, so that this thread takes steps between large replies. */
    private final TokenBucket peakReplyBytes = TokenBucket.withRate(EntryDownload.MAX_REPLY_BYTES, 500_000_000);
    /** Each new process is answered at once, with a status to every peer. */
    private final TokenBucket restarts = TokenBucket.withRate(10, 10);

    private boolean isConnected;
    private long incarnation;
    private List<Long> priorIncarnations = List.of();
    private boolean hasOtherVersion;

    Peer(int index) {
        this.index = index;
    }

    int getIndex() {
        return index;
    }

    /** Returns the latest status, or an empty one if the peer wrote that before it had heard from this process. */
    Status getStatus() {
        return status;
    }

    boolean hasAnswered() {
        return status.hasTiming();
    }

    boolean isOrdering(long generation) {
        return status.getGeneration() == generation && status.hasOrdering();
    }

    boolean isConnected() {
        return isConnected;
    }

    long getReceivedNs() {
        return receivedNs;
    }

    /** Returns the longest recent round trip, which includes the queues of both processes. */
    long getRoundTripNs() {
        return roundTripNs;
    }

    /** Returns whether the status is from a new process, which needs an answer at once. */
    boolean recordStatus(Status next, long ownIncarnation, long nowNs) {
        boolean isNewProcess = next.getIncarnation() != received.getIncarnation();
        boolean isAnswer = next.getTiming().getEchoedIncarnation() == ownIncarnation;
        status = isAnswer ? next : Status.getDefaultInstance();
        roundTripNs -= roundTripNs * Math.min(nowNs - receivedNs, ROUND_TRIP_DECAY_NS) / ROUND_TRIP_DECAY_NS;
        if (isAnswer && isConnected) {
            roundTripNs = Math.max(roundTripNs, Math.min(measureRoundTripNs(next, nowNs), MAX_ROUND_TRIP_NS));
        }
        received = next;
        if (next.getIncarnation() != incarnation) {
            priorIncarnations = Stream.concat(Stream.of(incarnation), priorIncarnations.stream())
                    .filter(prior -> prior != 0)
                    .limit(Recovery.MAX_UNRECOVERED_COUNT + 1)
                    .toList();
            incarnation = next.getIncarnation();
        }
        hasOtherVersion = false;
        receivedNs = nowNs;
        isConnected = true;
        return isNewProcess && restarts.tryAcquire(1, nowNs);
    }

    boolean mayRequest(long nowNs) {
        return replyBytes.hasToken(nowNs) && peakReplyBytes.hasToken(nowNs);
    }

    void chargeReply(long byteCount, long nowNs) {
        replyBytes.chargeTokens(byteCount, nowNs);
        peakReplyBytes.chargeTokens(byteCount, nowNs);
    }

    long getIncarnation() {
        return incarnation;
    }

    /** Records the peer's process that an earlier process of this replica last heard from. */
    void restoreIncarnation(long lastIncarnation) {
        incarnation = lastIncarnation;
    }

    boolean hasOtherVersion() {
        return hasOtherVersion;
    }

    void recordOtherVersion() {
        hasOtherVersion = true;
        status = Status.getDefaultInstance();
        isConnected = false;
    }

    void recordDisconnection() {
        hasOtherVersion = false;
        isConnected = false;
    }

    Timing createTiming(long nowNs, GroupClock clock) {
        return Timing.newBuilder()
                .setSentNs(nowNs)
                .setGroupTimeNs(clock.getTimeNs())
                .setWallTimeMs(clock.getWallTimeMs())
                .addAllPriorIncarnations(priorIncarnations)
                .setEchoedIncarnation(received.getIncarnation())
                .setEchoedSentNs(received.getTiming().getSentNs())
                .setHeldNs(nowNs - receivedNs)
                .build();
    }

    static long measureRoundTripNs(Status answer, long nowNs) {
        return Math.max(
                0,
                nowNs
                        - answer.getTiming().getEchoedSentNs()
                        - answer.getTiming().getHeldNs());
    }
}
