package io.bulkhead.transport;

/**
 * What one peer may send. The replicas of a group share one allowance, which outlives their connections. A peer that
 * exceeds a rate is read more slowly; one that exceeds the size is disconnected. Messages sent to the peer add to its allowance, so that it can always answer them.
 *
 * @param maxFieldCount limits the fields of a message, nested ones included; 0 if only its size is limited
 */
public record PeerLimits(
        int maxMessageBytes,
        long bytesPerSecond,
        long burstBytes,
        long messagesPerSecond,
        long burstMessages,
        int maxFieldCount) {
    /** How many messages and bytes a peer may answer to each that it is sent. */
    public static final int ANSWER_RATIO = 4;

    private static final int MIB = 1 << 20;

    /**
     * For a child, which may be hostile. A larger message travels in parts. A crafted message can grow 30-fold when it is decoded, so the burst must also stay far below the heap.
     */
    public static final PeerLimits CHILD = new PeerLimits(8 * MIB, MIB, 12 * MIB, 1_000, 10_000);

    /** For a parent, a gateway or an administrator. */
    public static final PeerLimits TRUSTED = new PeerLimits(128 * MIB, 512 * MIB, 512 * MIB, 1_000_000, 1_000_000);

    public PeerLimits(
            int maxMessageBytes, long bytesPerSecond, long burstBytes, long messagesPerSecond, long burstMessages) {
        this(maxMessageBytes, bytesPerSecond, burstBytes, messagesPerSecond, burstMessages, 0);
    }
}
