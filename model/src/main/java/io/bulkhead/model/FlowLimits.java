package io.bulkhead.model;

/**
 * How many flows a process's heap holds. Each budget is about three times the measured live size of a flow, which leaves
 * room for long paths, full histories, a restart and the collector: see journal/admission-control.md. A wide
 * flow counts as several: see {@link FlowWeights}.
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

    /** About 200,000 single changes, or 500,000 in batches. */
    public static final int DEFAULT_AUDIT_LOG_MIB = 32;

    /** The parent's controller has one copy of a record, and the store's chain is up to four times its live records. */
    private static final int STORED_COPY_COUNT = 5;

    /** For the smallest heap of a parent, 512 MiB. */
    private static final int MAX_BUFFER_DIVISOR = 4;

    /** An entry of a contingency plan takes about 3.5 KiB of a parent's heap. */
    private static final int PLAN_ENTRIES_PER_FLOW = 4;

    /** What a flow adds at most to a child's decoded Hello: its status, its hops and, if it was adopted, its match. */
    private static final long HELLO_BYTES_PER_FLOW = 2 << 10;

    /** The same with a survey, which has its request and its paths. */
    private static final long SURVEY_BYTES_PER_FLOW = 5 << 10;

    /** A crafted message that needs no parts can take as much. */
    private static final long MIN_MESSAGE_HEAP_BYTES = 256 << 20;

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

    /**
     * Returns the part of a buffer of {@code fullSize} that the parent's reserve holds. That reserve is complete from a heap
     * of twice its size.
     */
    public static long scaleParentBuffer(long fullSize, int maxFlowCount) {
        int fullCount = PARENT.computeMaxFlowCount(2 * PARENT.reservedBytes);
        return fullSize * Math.max(fullCount / MAX_BUFFER_DIVISOR, Math.min(fullCount, maxFlowCount)) / fullCount;
    }

    /** Returns the parent's limit, after an audit log above the default size has taken its part of the heap. */
    public static int computeParentMaxFlowCount(long heapBytes, int auditLogMib) {
        long excessBytes = (long) Math.max(0, auditLogMib - DEFAULT_AUDIT_LOG_MIB) << 20;
        return (int) Math.max(
                0, PARENT.computeMaxFlowCount(heapBytes) - STORED_COPY_COUNT * excessBytes / PARENT.bytesPerFlow);
    }

    /** Plans get the heap of the flows that do not exist, and an eighth of the others' budgets. */
    public static long computeMaxPlanEntryCount(int maxFlowCount, int flowCount) {
        return (long) PLAN_ENTRIES_PER_FLOW * Math.max(0, maxFlowCount - flowCount) + flowCount / 2;
    }

    /** Returns how much of its heap a group of {@code flowCount} flows gives to one decoded message of a child. */
    public static long computeMaxMessageHeapBytes(int flowCount, boolean hasSurvey) {
        return Math.max(MIN_MESSAGE_HEAP_BYTES, flowCount * (hasSurvey ? SURVEY_BYTES_PER_FLOW : HELLO_BYTES_PER_FLOW));
    }
}
