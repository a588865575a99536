package io.bulkhead.model;

/**
 * How many flows a process's heap holds. Each budget is about three times the measured live size of a flow, which leaves
 * room for long paths, full histories, a restart and the collector: see journal/admission-control.md.
 */
public enum FlowLimits {
    /** The reserve holds the audit log, the stored replies and 100,000 deleted flows. */
    PARENT(1024, 14),
    /** For the flows that start in the region. */
    REGION(256, 14),
    /** For the routes that enter the region from another. They share the margin of its flows. */
    REGION_ROUTES(256, 4),
    /** For the flows that start in the domain. */
    DOMAIN(128, 6),
    /** For the routes that enter the domain from another, dormant ones included. They share the margin of its flows. */
    DOMAIN_HOPS(128, 4),
    /** The reserve holds the requests in progress and 100,000 deleted flows. */
    GATEWAY(384, 3);

    /** A flow may exclude 256 domains, whose IDs then take more memory than the rest of it. */
    public static final int EXCLUSIONS_PER_FLOW = 32;

    /** An entry of a contingency plan takes about 3.5 KiB of a parent's heap. */
    private static final int PLAN_ENTRIES_PER_FLOW = 4;

    private final long reservedBytes;
    private final long bytesPerFlow;

    FlowLimits(long reservedMib, long kibPerFlow) {
        reservedBytes = reservedMib << 20;
        bytesPerFlow = kibPerFlow << 10;
    }

    public int computeMaxFlowCount(long heapBytes) {
        long availableBytes = heapBytes - Math.min(reservedBytes, heapBytes / 2);
        return (int) Math.max(0, Math.min(Integer.MAX_VALUE, availableBytes / bytesPerFlow));
    }

    /** Plans get the heap of the flows that do not exist, and an eighth of the others' budgets. */
    public static long computeMaxPlanEntryCount(int maxFlowCount, int flowCount) {
        return (long) PLAN_ENTRIES_PER_FLOW * Math.max(0, maxFlowCount - flowCount) + flowCount / 2;
    }
}
