package io.bulkhead.gateway.http;

/** Bounds the bytes of responses that their clients have not read yet. Any thread may use it. */
final class ResponseBudget {
    private static final long MAX_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

    /** Small responses may exceed the limit by a quarter, so that unread listings do not block every read. */
    private static final long MAX_BYTES_FOR_SMALL_RESPONSE = MAX_BYTES + MAX_BYTES / 4;

    private static final int SMALL_RESPONSE_BYTES = 256 << 10;

    private long unwrittenBytes;

    /** Throws 429 if a response of {@code length} bytes does not fit. Below half the limit, one of any length does. */
    synchronized void requireCapacity(int length) {
        long limit = length <= SMALL_RESPONSE_BYTES ? MAX_BYTES_FOR_SMALL_RESPONSE : MAX_BYTES;
        if (unwrittenBytes + length > limit && unwrittenBytes >= MAX_BYTES / 2) {
            throw new ProblemException(429, "the gateway has " + unwrittenBytes + " bytes of unread responses");
        }
    }

    synchronized void reserveBytes(int length, boolean canRefuse) {
        if (canRefuse) {
            requireCapacity(length);
        }
        unwrittenBytes += length;
    }

    synchronized void releaseBytes(int length) {
        unwrittenBytes -= length;
    }
}
