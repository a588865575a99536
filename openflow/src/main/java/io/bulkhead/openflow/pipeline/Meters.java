package io.bulkhead.openflow.pipeline;

import com.google.common.math.LongMath;
import io.bulkhead.openflow.wire.MeterMods;
import java.math.RoundingMode;

/**
 * The rates and burst sizes of a switch's meters. A reservation includes the labels, but a meter counts a frame before
 * the switch pushes them, so its rate leaves room for each missing label on frames of the minimum length.
 */
final class Meters {
    private static final long NEIGHBOUR_MESSAGES_PER_SECOND = 1000;

    /** A storm verifies a few thousand new routes at once. */
    private static final long PROBES_PER_SECOND = 10_000;

    /** Above what verification, checks and the latency audit send along one route together. */
    private static final long ROUTE_PROBES_PER_SECOND = 30;

    private static final long MAX_RATE_KBPS = 1_000_000_000;
    private static final long MIN_FRAME_BYTES = 60;
    private static final long LABEL_BYTES = 4;
    private static final long INGRESS_BURST_MS = 100;

    /** Longer than at the ingress, because queues on the way compress bursts. */
    private static final long HOP_BURST_MS = 200;

    /**
     * Lets a slow flow send a message of several frames. With {@link #HOP_BURST_MS} it is under 1 s, so the bursts of any
     * number of routes of at least 16 kbit/s add up to at most 1 s of a link's capacity.
     */
    private static final long EXTRA_BURST_MS = 750;

    /** One labelled frame of 1,518 bytes, which a smaller bucket would never pass. */
    private static final long MIN_EXTRA_BURST_KBIT = 13;

    /** Five full-size frames. */
    private static final long MAX_EXTRA_INGRESS_BURST_KBIT = 64;

    /** A route's flows and probes share it. */
    private static final long MAX_EXTRA_HOP_BURST_KBIT = 256;

    private Meters() {}

    static byte[] createIngressMeter(long reservedKbps) {
        long rateKbps = subtractLabel(subtractLabel(reservedKbps));
        return createRuleMeter(
                rateKbps, INGRESS_BURST_MS, getExtraBurstKbit(reservedKbps, MAX_EXTRA_INGRESS_BURST_KBIT));
    }

    /** The frame has its route label already, and may get a segment label. */
    static byte[] createHopMeter(long reservedKbps) {
        return createRuleMeter(
                subtractLabel(reservedKbps), HOP_BURST_MS, getExtraBurstKbit(reservedKbps, MAX_EXTRA_HOP_BURST_KBIT));
    }

    /** Only counts: no port reaches its rate. */
    static byte[] createCounter(long meterId) {
        return MeterMods.createBitMeter(meterId, MAX_RATE_KBPS, MAX_RATE_KBPS);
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
        return MeterMods.createPacketMeter(
                getDormantMeterId(boundaryPortIndex, boundaryPortCount), PROBES_PER_SECOND / 2, PROBES_PER_SECOND / 2);
    }

    static byte[] createProbeMeter(int boundaryPortIndex) {
        return MeterMods.createPacketMeter(2 + 2L * boundaryPortIndex, PROBES_PER_SECOND, PROBES_PER_SECOND);
    }

    static byte[] createRouteProbeMeter() {
        return MeterMods.createPacketMeter(MeterIds.NO_METER, ROUTE_PROBES_PER_SECOND, ROUTE_PROBES_PER_SECOND);
    }

    /** Rounds down, so that a hop's rate covers the sum of its flows' rates. OpenFlow has no rate below 1 kbit/s. */
    private static long subtractLabel(long rateKbps) {
        return Math.max(1, Math.min(rateKbps, MAX_RATE_KBPS) * MIN_FRAME_BYTES / (MIN_FRAME_BYTES + LABEL_BYTES));
    }

    /** Returns the least rate for which {@link #subtractLabel} gives {@code rateKbps}. */
    static long addLabel(long rateKbps) {
        long cappedKbps = Math.min(rateKbps, MAX_RATE_KBPS);
        return cappedKbps <= 1
                ? 1
                : LongMath.divide(cappedKbps * (MIN_FRAME_BYTES + LABEL_BYTES), MIN_FRAME_BYTES, RoundingMode.CEILING);
    }

    private static long getExtraBurstKbit(long reservedKbps, long maxKbit) {
        long kbit = Math.min(reservedKbps, MAX_RATE_KBPS) * EXTRA_BURST_MS / 1000;
        return Math.max(MIN_EXTRA_BURST_KBIT, Math.min(kbit, maxKbit));
    }

    private static byte[] createRuleMeter(long rateKbps, long burstMs, long extraBurstKbit) {
        return MeterMods.createBitMeter(MeterIds.NO_METER, rateKbps, rateKbps * burstMs / 1000 + extraBurstKbit);
    }
}
