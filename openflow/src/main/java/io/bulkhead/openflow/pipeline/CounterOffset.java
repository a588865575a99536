package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.wire.MeterStatistics;
import java.util.function.BiConsumer;

/**
 * The packets that a meter had passed before its counters restarted, as Open vSwitch's do at each modification. Adding them
 * keeps a route's count continuous. Without an offset the count falls, and the parent discards its evidence of loss.
 */
public final class CounterOffset {
    /** Packets between the first reading and the modification are in no count, and would look lost. */
    private static final long MAX_READING_GAP_NS = 1_000_000;

    /** What one reading of the meter has shown. */
    public record Reading(long packetCount, long ageNs) {
        public Reading(MeterStatistics statistics) {
            this(statistics.getPassedPacketCount(), statistics.getAgeNs());
        }
    }

    private long packetCount;
    private int resetCount;

    long getPacketCount() {
        return packetCount;
    }

    /** The counters may restart with no reading before. */
    public void resetOffset() {
        packetCount = 0;
        resetCount++;
    }

    /** Returns the receiver of the readings directly before and after a modification that is sent now. */
    public BiConsumer<Reading, Reading> startModification() {
        int expectedResetCount = resetCount;
        return (before, after) -> {
            if (after.packetCount() < before.packetCount()) {
                boolean isContinuous = resetCount == expectedResetCount
                        && Math.abs(after.ageNs() - before.ageNs()) <= MAX_READING_GAP_NS;
                packetCount = isContinuous ? packetCount + before.packetCount() : 0;
            }
        };
    }
}
