package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.wire.MeterStatistics;

/** What a host has sent into its flow's meter during {@code durationNs}, including the packets that the meter dropped. */
public record IngressUsage(long packetCount, long byteCount, long droppedCount, long durationNs) {
    static final IngressUsage NONE = new IngressUsage(0, 0, 0, 0);

    public static IngressUsage readTotal(MeterStatistics statistics) {
        return new IngressUsage(
                statistics.getPacketCount(),
                statistics.getByteCount(),
                statistics.getPacketCount() - statistics.getPassedPacketCount(),
                statistics.getAgeNs());
    }

    /** A modification may have restarted the counters since {@code earlier}, and a switch's restart also their age. */
    IngressUsage subtract(IngressUsage earlier) {
        if (durationNs < earlier.durationNs) {
            return this;
        }
        boolean hasRestarted = packetCount < earlier.packetCount
                || byteCount < earlier.byteCount
                || droppedCount < earlier.droppedCount;
        IngressUsage start = hasRestarted ? NONE : earlier;
        return new IngressUsage(
                packetCount - start.packetCount,
                byteCount - start.byteCount,
                droppedCount - start.droppedCount,
                durationNs - earlier.durationNs);
    }
}
