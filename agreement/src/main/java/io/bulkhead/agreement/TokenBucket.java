package io.bulkhead.agreement;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A rate limit on the time of the steps. A charge may leave it in debt, so a cost need not be known in advance. */
final class TokenBucket {
    private final long nsPerToken;
    private final long capacityNs;
    private long fullNs;

    TokenBucket(long capacity, long tokensPerSecond) {
        nsPerToken = SECONDS.toNanos(1) / tokensPerSecond;
        capacityNs = capacity * nsPerToken;
    }

    boolean hasTokens(long nowNs) {
        return fullNs - nowNs < capacityNs;
    }

    void removeTokens(long count, long nowNs) {
        fullNs = Math.max(fullNs, nowNs) + count * nsPerToken;
    }

    void addTokens(long count) {
        fullNs -= count * nsPerToken;
    }

    /** Returns false, and removes nothing, if the bucket is empty. */
    boolean tryRemoveTokens(long count, long nowNs) {
        boolean hasTokens = hasTokens(nowNs);
        if (hasTokens) {
            removeTokens(count, nowNs);
        }
        return hasTokens;
    }
}
