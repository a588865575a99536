package io.bulkhead.adversary;

/** How long a liar that knows the parent's deadlines waits, as a transit domain and as the domain of an endpoint. */
public record LieTiming(long transitDelayNs, long endpointDelayNs) {
    public static final LieTiming DEFAULT = fromDeadlines(1_000_000_000L, 3_000_000_000L);

    /** Leaves a margin for the two messages' way through the parent's agreement. */
    public static LieTiming fromDeadlines(long transitDeadlineNs, long endpointDeadlineNs) {
        return new LieTiming(transitDeadlineNs * 8 / 10, endpointDeadlineNs * 9 / 10);
    }
}
