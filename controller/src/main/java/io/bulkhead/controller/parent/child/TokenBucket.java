package io.bulkhead.controller.parent.child;

/** Permits a burst of events, and then one for each interval. */
public final class TokenBucket {
    private final long intervalNs;
    private final long burstNs;
    private long emptyAtNs;

    public TokenBucket(int burstCount, long intervalNs, long nowNs) {
        this.intervalNs = intervalNs;
        burstNs = burstCount * intervalNs;
        emptyAtNs = nowNs - burstNs;
    }

    /** Takes {@code tokenCount} tokens, into debt if need be. */
    public void chargeTokens(int tokenCount, long nowNs) {
        emptyAtNs = Math.max(emptyAtNs, nowNs - burstNs) + tokenCount * intervalNs;
    }

    public boolean tryAcquire(long nowNs) {
        long nextNs = Math.max(emptyAtNs, nowNs - burstNs) + intervalNs;
        if (nextNs > nowNs) {
            return false;
        }
        emptyAtNs = nextNs;
        return true;
    }
}
