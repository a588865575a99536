package io.bulkhead.transport;

import io.github.bucket4j.Bucket;
import java.time.Duration;

/** The remaining allowance of one peer. Thread-safe. */
final class RateLimiter {
    private final Bucket bytes;
    private final Bucket messages;

    RateLimiter(PeerLimits limits) {
        bytes = createBucket(limits.burstBytes(), limits.bytesPerSecond());
        messages = createBucket(limits.burstMessages(), limits.messagesPerSecond());
    }

    /** Charges the peer, into debt if need be, and returns the time in nanoseconds until that debt is repaid. */
    long charge(int messageCount, int byteCount) {
        return Math.max(messages.consumeIgnoringRateLimits(messageCount), bytes.consumeIgnoringRateLimits(byteCount));
    }

    private static Bucket createBucket(long capacity, long tokensPerSecond) {
        return Bucket.builder()
                .withNanosecondPrecision()
                .addLimit(limit -> limit.capacity(capacity).refillGreedy(tokensPerSecond, Duration.ofSeconds(1)))
                .build();
    }
}
