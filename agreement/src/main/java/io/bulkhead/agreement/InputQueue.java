package io.bulkhead.agreement;

import io.bulkhead.replication.TokenBucket;
import java.util.LinkedHashSet;
import java.util.Set;

/** The inputs of one account that wait for a batch, and that account's share of this replica. */
final class InputQueue {
    /** Hashing, relaying and decoding this many bytes takes about a quarter of a second. */
    private static final long BYTES_PER_SECOND = 25_000_000;

    private static final long BURST_BYTES = 2 << 20;
    /** An offer costs this replica and the leader a signature check each: 5% of a thread at this rate. */
    static final int OFFERS_PER_SECOND = 500;

    static final int OFFER_BURST_COUNT = 32;

    /** In the order of arrival. */
    final Set<InputSlot> slots = new LinkedHashSet<>();

    final TokenBucket bytes = TokenBucket.withRate(BURST_BYTES, BYTES_PER_SECOND);
    final TokenBucket offers = TokenBucket.withRate(OFFER_BURST_COUNT, OFFERS_PER_SECOND);

    long byteCount;
    /** The offers since a replica last fetched one of these inputs. */
    long unfetchedOfferCount;

    private final long[] requestedNs = new long[Quorums.REPLICA_COUNT];

    /** Records that {@code replica} had to fetch an input of this account, so the account may not reach it. */
    void recordRequest(int replica, long nowNs) {
        requestedNs[replica] = nowNs;
        unfetchedOfferCount = 0;
    }

    boolean wasRequestedSince(int replica, long sinceNs) {
        return requestedNs[replica] > Math.max(sinceNs, 0);
    }
}
