package io.bulkhead.controller.domain.state;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/** A bounded set of route labels that expire, because the parent eventually gives a label to another route. */
public final class RecentLabels {
    public static final long LIFETIME_NS = 10_000_000_000L;
    private static final int MAX_SIZE = 1 << 15;

    /** The oldest first. */
    private final Int2LongLinkedOpenHashMap expiryTimesNs = new Int2LongLinkedOpenHashMap();

    void add(int label, long nowNs) {
        if (expiryTimesNs.containsKey(label)) {
            return;
        }
        if (expiryTimesNs.size() == MAX_SIZE) {
            expiryTimesNs.removeFirstLong();
        }
        expiryTimesNs.put(label, nowNs + LIFETIME_NS);
    }

    boolean contains(int label) {
        return expiryTimesNs.containsKey(label);
    }

    void removeExpired(long nowNs) {
        while (!expiryTimesNs.isEmpty() && nowNs - expiryTimesNs.get(expiryTimesNs.firstIntKey()) >= 0) {
            expiryTimesNs.removeFirstLong();
        }
    }

    void remove(int label) {
        expiryTimesNs.remove(label);
    }
}
