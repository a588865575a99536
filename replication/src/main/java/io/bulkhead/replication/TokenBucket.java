package io.bulkhead.replication;

/** Permits a burst of events, and then one for each interval. It starts full, and the caller supplies the time. */
public final class TokenBucket {
    private static final long NS_PER_SECOND = 1_000_000_000;

    private final long intervalNs;
    private final long toleranceNs;
    private long fullAtNs = Long.MIN_VALUE;

    public TokenBucket(long burstCount, long intervalNs) {
        this.intervalNs = intervalNs;
        toleranceNs = (burstCount - 1) * intervalNs;
    }

    public static TokenBucket withRate(long burstCount, long tokensPerSecond) {
        return new TokenBucket(burstCount, NS_PER_SECOND / tokensPerSecond);
    }

    public boolean hasToken(long nowNs) {
        return hasTokens(1, nowNs);
    }

    public boolean hasTokens(long tokenCount, long nowNs) {
        return fullAtNs <= nowNs + toleranceNs - (tokenCount - 1) * intervalNs;
    }

    public boolean isFull(long nowNs) {
        return fullAtNs <= nowNs;
    }

    /** May leave the bucket in debt, so a cost need not be known in advance. */
    public void chargeTokens(long tokenCount, long nowNs) {
        fullAtNs = Math.max(fullAtNs, nowNs) + tokenCount * intervalNs;
    }

    public void addTokens(long tokenCount) {
        fullAtNs = fullAtNs == Long.MIN_VALUE ? fullAtNs : fullAtNs - tokenCount * intervalNs;
    }

    public boolean tryAcquire(long nowNs) {
        return tryAcquire(1, nowNs);
    }

    /** Charges {@code tokenCount} tokens if the bucket has at least one, and returns whether it did. */
    public boolean tryAcquire(long tokenCount, long nowNs) {
        boolean hasToken = hasToken(nowNs);
        if (hasToken) {
            chargeTokens(tokenCount, nowNs);
        }
        return hasToken;
    }
}
