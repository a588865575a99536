package io.bulkhead.openflow.pipeline;

import io.bulkhead.model.MeterLimit;
import io.bulkhead.model.QueueModel;
import io.bulkhead.openflow.wire.MeterMods;

/** A switch's meters. {@link QueueModel} gives the limits of those of flows and hops. */
final class Meters {
    private static final long NEIGHBOUR_MESSAGES_PER_SECOND = 1000;

    /** A storm verifies a few thousand new routes at once. */
    private static final long PROBES_PER_SECOND = 10_000;

    /** Above what verification, checks and the latency audit send along one route together. */
    private static final long ROUTE_PROBES_PER_SECOND = 30;

    private static final long FRAGMENTS_PER_SECOND = 100;
    private static final long STRAY_TOKENS_PER_SECOND = 100;
    private static final long MAX_BURST_KBIT = 0xffffffffL;

    private Meters() {}

    static byte[] createRuleMeter(MeterLimit limit) {
        return MeterMods.createBitMeter(
                MeterIds.NO_METER, limit.rateKbps(), Math.min(limit.burstKbit(), MAX_BURST_KBIT));
    }

    /** Only counts: no port reaches its rate. */
    static byte[] createCounter(long meterId) {
        return MeterMods.createBitMeter(meterId, QueueModel.MAX_RATE_KBPS, QueueModel.MAX_RATE_KBPS);
    }

    static byte[] createNeighbourMeter(int boundaryPortIndex) {
        return MeterMods.createPacketMeter(
                1 + 2L * boundaryPortIndex, NEIGHBOUR_MESSAGES_PER_SECOND, NEIGHBOUR_MESSAGES_PER_SECOND);
    }

    /** Returns the ID of the meter that counts age markers. It follows those of the boundary ports. */
    static long getAgeMeterId(int boundaryPortCount) {
        return 1 + 2L * boundaryPortCount;
    }

    static long getDormantMeterId(int boundaryPortIndex, int boundaryPortCount) {
        return getAgeMeterId(boundaryPortCount) + 1 + boundaryPortIndex;
    }

    static byte[] createDormantMeter(int boundaryPortIndex, int boundaryPortCount) {
        return createProbeBitMeter(getDormantMeterId(boundaryPortIndex, boundaryPortCount), PROBES_PER_SECOND / 2);
    }

    static byte[] createDormantRouteMeter() {
        return createProbeBitMeter(MeterIds.NO_METER, ROUTE_PROBES_PER_SECOND);
    }

    /** Nothing is reserved for a dormant hop, so a neighbour must gain no bandwidth by longer frames. */
    private static byte[] createProbeBitMeter(long meterId, long probesPerSecond) {
        long rateKbps = probesPerSecond * Frames.MIN_FRAME_LENGTH * Byte.SIZE / 1000;
        return MeterMods.createBitMeter(meterId, rateKbps, rateKbps);
    }

    static long getProbeMeterId(int boundaryPortIndex) {
        return 2 + 2L * boundaryPortIndex;
    }

    static byte[] createProbeMeter(int boundaryPortIndex) {
        return MeterMods.createPacketMeter(getProbeMeterId(boundaryPortIndex), PROBES_PER_SECOND, PROBES_PER_SECOND);
    }

    static byte[] createFragmentMeter() {
        return MeterMods.createPacketMeter(MeterIds.NO_METER, FRAGMENTS_PER_SECOND, FRAGMENTS_PER_SECOND);
    }

    static byte[] createStrayTokenMeter() {
        return MeterMods.createPacketMeter(MeterIds.NO_METER, STRAY_TOKENS_PER_SECOND, STRAY_TOKENS_PER_SECOND);
    }

    static byte[] createRouteProbeMeter() {
        return MeterMods.createPacketMeter(MeterIds.NO_METER, ROUTE_PROBES_PER_SECOND, ROUTE_PROBES_PER_SECOND);
    }
}
