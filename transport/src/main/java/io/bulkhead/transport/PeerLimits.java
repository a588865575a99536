package io.bulkhead.transport;

/**
 * What one peer may send. The replicas of a group share one allowance, which outlives their connections. A peer that
 * exceeds a rate is read more slowly; one that exceeds the size is disconnected.
 */
public record PeerLimits(
        int maxMessageBytes, long bytesPerSecond, long burstBytes, long messagesPerSecond, long burstMessages) {
    private static final int MIB = 1 << 20;

    /** For a child, which may be hostile. The bursts cover a Hello and the reports of a reroute storm. */
    public static final PeerLimits CHILD = new PeerLimits(16 * MIB, 2 * MIB, 32 * MIB, 2_000, 20_000);

    /** For a parent, a gateway or an administrator. */
    public static final PeerLimits TRUSTED = new PeerLimits(128 * MIB, 512 * MIB, 512 * MIB, 1_000_000, 1_000_000);
}
