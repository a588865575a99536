package io.bulkhead.replay;

import com.google.protobuf.MessageLite;
import io.bulkhead.replication.TokenBucket;
import io.bulkhead.transport.PeerLimits;

/**
 * What the controller accepts from one child, over all its sessions. Each replica's transport admits the same rates, but
 * a child can send each replica other inputs. The bursts are doubled, because the ordering compresses them.
 */
final class Allowance {
    private static final int BURST_FACTOR = 2;

    private final PeerLimits limits;
    private final TokenBucket messages;
    private final TokenBucket bytes;

    Allowance(PeerLimits limits) {
        this.limits = limits;
        messages = TokenBucket.withRate(BURST_FACTOR * limits.burstMessages(), limits.messagesPerSecond());
        bytes = TokenBucket.withRate(BURST_FACTOR * limits.burstBytes(), limits.bytesPerSecond());
    }

    boolean hasTokens(long nowNs) {
        return messages.hasToken(nowNs) && bytes.hasToken(nowNs);
    }

    boolean tryAcquire(int byteCount, long nowNs) {
        return hasTokens(nowNs) && messages.tryAcquire(nowNs) && bytes.tryAcquire(byteCount, nowNs);
    }

    /** The size of {@code sent} takes time to compute, and matters only once less than a transport's burst is left. */
    void creditAnswer(MessageLite sent, long nowNs) {
        messages.addTokens(PeerLimits.ANSWER_RATIO);
        if (!bytes.hasTokens(limits.burstBytes(), nowNs)) {
            bytes.addTokens((long) PeerLimits.ANSWER_RATIO * sent.getSerializedSize());
        }
    }

    /** Returns whether a session may keep a backlog of this size. */
    boolean admitsBacklog(int messageCount, long byteCount) {
        return messageCount <= BURST_FACTOR * limits.burstMessages() && byteCount <= BURST_FACTOR * limits.burstBytes();
    }
}
