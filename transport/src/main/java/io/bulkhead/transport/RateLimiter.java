package io.bulkhead.transport;

import io.github.bucket4j.Bucket;
import io.github.bucket4j.local.SynchronizationStrategy;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** The remaining allowance of one peer. Thread-safe. */
final class RateLimiter {

    private final LongAdder throttledCount = new LongAdder();
    private final Bucket bytes;
    private final Bucket messages;

    RateLimiter(PeerLimits limits) {
        bytes = createBucket(limits.burstBytes(), limits.bytesPerSecond());
        messages = createBucket(limits.burstMessages(), limits.messagesPerSecond());
    }

    /** Charges the peer, into debt if need be, and returns the time in nanoseconds until that debt is repaid. */
    long charge(int messageCount, int byteCount) {
        long delayNs =
                Math.max(messages.consumeIgnoringRateLimits(messageCount), bytes.consumeIgnoringRateLimits(byteCount));
        if (delayNs > 0) {
            throttledCount.increment();
        }
        return delayNs;
    }

    /** Like {@link #charge}, for a further cost of a message. */
    long chargeBytes(long byteCount) {
        return bytes.consumeIgnoringRateLimits(byteCount);
    }

    /** Allows for the answer to a message that is sent to the peer. */
    void creditAnswer(int sentByteCount) {
        messages.addTokens(PeerLimits.ANSWER_RATIO);
        bytes.addTokens((long) PeerLimits.ANSWER_RATIO * sentByteCount);
    }

    long getThrottledCount() {
        return throttledCount.sum();
    }

    private static Bucket createBucket(long capacity, long tokensPerSecond) {
        return Bucket.builder()
                .withNanosecondPrecision()
                // The default strategy copies the state in each call.
                .withSynchronizationStrategy(SynchronizationStrategy.SYNCHRONIZED)
                .addLimit(limit -> limit.capacity(capacity).refillGreedy(tokensPerSecond, Duration.ofSeconds(1)))
                .build();
    }
}
