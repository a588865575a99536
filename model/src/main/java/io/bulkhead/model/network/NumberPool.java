package io.bulkhead.model.network;

import java.util.HashSet;
import java.util.Set;

/** Assigns the lowest free numbers, after all explicitly configured ones have been reserved. */
final class NumberPool {
    private final Set<Long> reserved = new HashSet<>();
    private long next;

    NumberPool(long first) {
        next = first;
    }

    void reserve(String owner, String field, long number) {
        if (number != Network.UNASSIGNED && !reserved.add(number)) {
            throw new IllegalArgumentException(
                    owner + ": " + field + "=" + Long.toUnsignedString(number) + " is already in use");
        }
    }

    /** Returns {@code configured}, or a free number if it is {@link Network#UNASSIGNED}. */
    long assign(long configured) {
        if (configured != Network.UNASSIGNED) {
            return configured;
        }
        while (reserved.contains(next)) {
            next++;
        }
        return next++;
    }
}
