package io.bulkhead.openflow.session;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.pipeline.Frames;

/**
 * Measures how old a switch's counters are, which OpenFlow does not say. Each read is preceded by a marker frame that
 * only a meter counts. Successive markers differ in length, so that meter's counts show the last one that they include.
 */
final class AgeMarkers {
    /** The number of different lengths. At 40 reads a second, one is repeated after 12 s. */
    private static final int LENGTH_COUNT = 509;

    /** By marker index, modulo {@link #LENGTH_COUNT}. */
    private final long[] rounds = new long[LENGTH_COUNT];

    private long markerCount;
    private long previousPacketCount;
    private long previousByteCount;
    private long asOfRound = DataPlane.UNKNOWN_ROUND;

    byte[] createMarker(long round) {
        rounds[(int) (markerCount % LENGTH_COUNT)] = round;
        return Frames.encodeAgeMarker(getLength(markerCount++));
    }

    /** Returns the round of the last marker that the meter's counts include, or {@link DataPlane#UNKNOWN_ROUND}. */
    long findAsOfRound(long packetCount, long byteCount) {
        boolean isRestarted = packetCount < previousPacketCount;
        long addedPacketCount = packetCount - (isRestarted ? 0 : previousPacketCount);
        long addedByteCount = byteCount - (isRestarted ? 0 : previousByteCount);
        previousPacketCount = packetCount;
        previousByteCount = byteCount;
        if (isRestarted || addedPacketCount != 0) {
            asOfRound = findLastRound(addedPacketCount, addedByteCount);
        }
        return asOfRound;
    }

    /** Finds the latest {@code packetCount} consecutive markers whose lengths add up to {@code byteCount}. */
    private long findLastRound(long packetCount, long byteCount) {
        long oldestIndex = Math.max(0, markerCount - LENGTH_COUNT);
        long windowByteCount = 0;
        for (long index = markerCount - 1; packetCount > 0 && index >= oldestIndex; index--) {
            windowByteCount += getLength(index);
            if (markerCount - index >= packetCount) {
                long lastIndex = index + packetCount - 1;
                if (windowByteCount == byteCount) {
                    return rounds[(int) (lastIndex % LENGTH_COUNT)];
                }
                windowByteCount -= getLength(lastIndex);
            }
        }
        return DataPlane.UNKNOWN_ROUND;
    }

    private static int getLength(long markerIndex) {
        return Frames.MIN_FRAME_LENGTH + (int) (markerIndex % LENGTH_COUNT);
    }
}
