package io.bulkhead.gateway.http;

import io.bulkhead.model.SharedUsage;

/** Bounds the bytes of responses that their clients have not read yet. Any thread may use it. */
final class ResponseBudget {
    private static final long MAX_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

    /** Small responses may exceed the limit by a quarter, so that unread listings do not block every read. */
    private static final long MAX_BYTES_FOR_SMALL_RESPONSE = MAX_BYTES + MAX_BYTES / 4;

    private static final int SMALL_RESPONSE_BYTES = 256 << 10;

    private final SharedUsage unwrittenBytes = new SharedUsage();

    /** Throws 429 if a response of {@code length} bytes does not fit. Below half the limit, one of any length does. */
    synchronized void requireCapacity(String owner, int length) {
        long limit = length <= SMALL_RESPONSE_BYTES ? MAX_BYTES_FOR_SMALL_RESPONSE : MAX_BYTES;
        if (!unwrittenBytes.hasRoom(owner, length, limit) && unwrittenBytes.getTotal() >= MAX_BYTES / 2) {
            throw ProblemException.forUsage(unwrittenBytes, owner, "bytes of unread responses");
        }
    }

    synchronized void reserveBytes(String owner, int length, boolean canRefuse) {
        if (canRefuse) {
            requireCapacity(owner, length);
        }
        unwrittenBytes.addAmount(owner, length);
    }

    synchronized void releaseBytes(String owner, int length) {
        unwrittenBytes.addAmount(owner, -length);
    }
}
