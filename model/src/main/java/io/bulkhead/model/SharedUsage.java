package io.bulkhead.model;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * How much of one resource each API token holds. The others' usage counts two thirds against a token's limit. So a token
 * alone gets the whole limit, the next still gets a third of it, and all together stay within one and a half times it.
 */
public final class SharedUsage {
    private final Map<String, Long> amountsByOwner = new TreeMap<>();
    private long total;

    /** Returns what counts against the limit of {@code owner}. */
    public long getCharge(String owner) {
        long own = getAmount(owner);
        return own + (total - own) * 2 / 3;
    }

    /** An owner's first {@code amount} may exceed its share, which could otherwise be too small for any request. */
    public boolean hasRoom(String owner, long amount, long limit) {
        return getAmount(owner) == 0 ? getCharge(owner) < limit : getCharge(owner) + amount <= limit;
    }

    /** A negative {@code amount} releases. */
    public void addAmount(String owner, long amount) {
        total += amount;
        if (amountsByOwner.merge(owner, amount, Long::sum) == 0) {
            amountsByOwner.remove(owner);
        }
    }

    public long getAmount(String owner) {
        return amountsByOwner.getOrDefault(owner, 0L);
    }

    public long getTotal() {
        return total;
    }

    public Set<String> getOwners() {
        return Collections.unmodifiableSet(amountsByOwner.keySet());
    }
}
