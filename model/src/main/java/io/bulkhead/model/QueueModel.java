package io.bulkhead.model;

/**
 * The model of the links' queues, from which meters, buffers, drain times and loss timeouts derive; docs/switches.md describes
 * it. Flows burst for less than 1 s of their reservations, so simultaneous bursts occupy a link for less than 1 s. A packet
 * waits for those of its own and higher classes, in all for at most {@link #getMaxDelayMs}. The packets that a route sends
 * during that time may then arrive together.
 */
public final class QueueModel {
    /** The longest time that a packet of any class spends in the queues of its whole path. */
    public static final long MAX_DELAY_MS = 3_000;

    /** How long an unused rule still passes packets. It adds 1 s for the links' latency and for switches' caches. */
    public static final long DRAIN_MS = MAX_DELAY_MS + 1_000;

    /** The size of each queue, as time at its link's capacity. It holds the hop bursts of any routes of at least 16 kbit/s. */
    public static final long BUFFER_MS = MAX_DELAY_MS + 2_500;

    /** The probes that a hop's burst holds beside the data. */
    public static final int PROBE_BURST_COUNT = 32;

    /** One labelled frame of 1,518 bytes, which a smaller bucket would never pass. */
    public static final long MIN_BURST_KBIT = 13;

    public static final long MAX_RATE_KBPS = 1_000_000_000;

    /** The flow limits of a hop whose last flow has left. It reserves nothing, and passes only queued packets. */
    public static final MeterLimit NO_FLOWS = new MeterLimit(0, MIN_BURST_KBIT);

    /** Bounds the time for which a domain can hold capacity by claiming a high latency. */
    private static final long MAX_DRAINED_LATENCY_US = 10_000_000;

    private static final long MAX_EXPEDITED_DELAY_MS = 750;

    /** An empty UDP datagram that a virtual interface has not padded. A label lengthens no frame by a larger share. */
    private static final long MIN_FRAME_BYTES = 42;

    private static final long LABELLED_FRAME_BYTES = MIN_FRAME_BYTES + 4;

    private static final long FLOW_BURST_MS = 100;

    /** Lets a slow flow send a message of several frames. */
    private static final long EXTRA_BURST_MS = 750;

    /** Five full-size frames. */
    private static final long MAX_EXTRA_BURST_KBIT = 64;

    private static final long PROBE_BITS = 60 * Byte.SIZE;
    private static final long PROBE_RATE_KBPS = 1;

    /** The least average interval between a route's probes, of all kinds together, that its hops have room for. */
    public static final long PROBE_INTERVAL_NS = PROBE_BITS * 1_000_000 / PROBE_RATE_KBPS;

    private QueueModel() {}

    /**
     * Returns the longest time that a packet spends in the queues of its whole path. Reserved traffic in frames of at least 128
     * bytes keeps a link with the default headroom 75% busy. So simultaneous bursts on it take under 0.75 s, and a lower class,
     * which the higher ones leave a quarter of the link, waits at most four times as long.
     */
    public static long getMaxDelayMs(int queueClass) {
        return queueClass == QueueClasses.EXPEDITED ? MAX_EXPEDITED_DELAY_MS : MAX_DELAY_MS;
    }

    /** Returns how long the packets on a path or leg with {@code latencyUs} need beyond their time in queues. */
    public static long getDrainedLatencyNs(long latencyUs) {
        return Math.max(0, Math.min(latencyUs, MAX_DRAINED_LATENCY_US)) * 1000;
    }

    /** Returns the capacity that a hop takes. One without flows has the least rate, because a rate of 0 removes a hop. */
    public static long getReservedKbps(long hopRateKbps, MeterLimit flowLimits) {
        return hopRateKbps == 1 && flowLimits.equals(NO_FLOWS) ? 0 : hopRateKbps;
    }

    /** Returns what the host of a flow may send. */
    public static MeterLimit getFlowLimit(long bandwidthKbps) {
        return createFlowLimit(bandwidthKbps, MAX_EXTRA_BURST_KBIT);
    }

    /** Returns the sum of the limits of unknown flows that reserve {@code reservedKbps} together. */
    public static MeterLimit estimateFlowLimits(long reservedKbps) {
        return createFlowLimit(reservedKbps, Long.MAX_VALUE);
    }

    private static MeterLimit createFlowLimit(long bandwidthKbps, long maxExtraBurstKbit) {
        if (bandwidthKbps <= 0) {
            return MeterLimit.ZERO;
        }
        long rateKbps = Math.min(bandwidthKbps, MAX_RATE_KBPS);
        long extraKbit = Math.max(MIN_BURST_KBIT, Math.min(rateKbps * EXTRA_BURST_MS / 1000, maxExtraBurstKbit));
        return new MeterLimit(rateKbps, rateKbps * FLOW_BURST_MS / 1000 + extraKbit);
    }

    /**
     * Returns the limit of a hop, which passes all that the meters of its flows have passed, and the route's probes.
     *
     * @param flowLimits the sum of the flows' {@link #getFlowLimit}. An unknown (zero) burst is estimated, and an impossible one is capped.
     */
    public static MeterLimit getHopLimit(long reservedKbps, MeterLimit flowLimits, int queueClass) {
        long cappedKbps = Math.min(reservedKbps, MAX_RATE_KBPS);
        long flowBurstKbit = flowLimits.burstKbit() < MIN_BURST_KBIT
                ? estimateFlowLimits(cappedKbps).burstKbit()
                : Math.min(flowLimits.burstKbit(), MIN_BURST_KBIT * cappedKbps);
        long backlogKbit = divideRoundingUp(cappedKbps * getMaxDelayMs(queueClass), 1000);
        long probeBurstKbit = divideRoundingUp(PROBE_BURST_COUNT * PROBE_BITS, 1000);
        return new MeterLimit(
                addLabel(cappedKbps) + PROBE_RATE_KBPS, addLabel(flowBurstKbit + backlogKbit) + probeBurstKbit);
    }

    /** As {@link #getHopLimit(long, MeterLimit, int)}, for unknown flows. */
    public static MeterLimit getHopLimit(long reservedKbps, int queueClass) {
        return getHopLimit(reservedKbps, MeterLimit.ZERO, queueClass);
    }

    /** Returns the reservation for which {@link #getHopLimit} has {@code hopRateKbps}. */
    public static long computeReservedKbps(long hopRateKbps) {
        return Math.max(
                1, Math.min((hopRateKbps - PROBE_RATE_KBPS) * MIN_FRAME_BYTES / LABELLED_FRAME_BYTES, MAX_RATE_KBPS));
    }

    /** A hop's meter counts the route label. */
    private static long addLabel(long kbit) {
        return divideRoundingUp(kbit * LABELLED_FRAME_BYTES, MIN_FRAME_BYTES);
    }

    private static long divideRoundingUp(long dividend, long divisor) {
        return -Math.floorDiv(-dividend, divisor);
    }
}
