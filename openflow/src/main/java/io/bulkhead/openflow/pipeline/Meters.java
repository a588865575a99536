package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.DataPlane;
import io.bulkhead.openflow.wire.MeterMods;

/** The IDs, rates and burst sizes of a switch's meters. Each bucket holds at least one second of traffic. */
final class Meters {
    /** Each boundary port has two meters of its own below this ID, so that no neighbour can starve another. */
    private static final int FIRST_RULE_METER_ID = 1024;

    private static final long NEIGHBOUR_MESSAGES_PER_SECOND = 1000;

    /** A storm verifies a few thousand new routes at once. */
    private static final long PROBES_PER_SECOND = 10_000;

    private static final long MAX_RATE_KBPS = 1_000_000_000;

    /** Five full-size frames, so that the slowest flow can send a message of several packets. */
    private static final long MIN_INGRESS_BURST_KBIT = 64;

    /** More than at the ingress, because queues on the way compress bursts, and probes share the meter. */
    private static final long MIN_HOP_BURST_KBIT = 256;

    private Meters() {}

    /** Converts a meter ID of the {@link DataPlane} interface to the ID in the switch, which the methods below take. */
    static long toSwitchMeterId(int meterId) {
        if (meterId < DataPlane.MIN_LABEL) {
            throw new IllegalArgumentException("meterId " + meterId + " is below " + DataPlane.MIN_LABEL);
        }
        return (long) meterId - DataPlane.MIN_LABEL + FIRST_RULE_METER_ID;
    }

    static byte[] createIngressMeter(long meterId, long rateKbps) {
        long rate = Math.min(rateKbps, MAX_RATE_KBPS);
        return MeterMods.createBitMeter(meterId, rate, rate + MIN_INGRESS_BURST_KBIT);
    }

    /** The ingress meters frames before it adds the route label, which lengthens a 60-byte frame by 1/15. */
    static byte[] createHopMeter(long meterId, long rateKbps) {
        long rate = Math.min(rateKbps + (rateKbps + 14) / 15, MAX_RATE_KBPS);
        return MeterMods.createBitMeter(meterId, rate, rate + MIN_HOP_BURST_KBIT);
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

    static byte[] createProbeMeter(int boundaryPortIndex) {
        return MeterMods.createPacketMeter(2 + 2L * boundaryPortIndex, PROBES_PER_SECOND, PROBES_PER_SECOND);
    }
}
