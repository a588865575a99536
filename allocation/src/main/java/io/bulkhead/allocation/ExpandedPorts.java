package io.bulkhead.allocation;

import io.bulkhead.routing.IntSets;
import io.bulkhead.routing.Latency;
import java.util.Arrays;

/**
 * The ports from which one search has crossed each domain. Most later ports are no nearer than they are through one of
 * these. By the triangle inequality, only their leg to that port can then lower a label.
 */
final class ExpandedPorts {
    static final int NONE = -1;

    /** Of each domain. The first ones dominate most others. */
    private static final int MAX_PORT_COUNT = 4;

    static final ThreadLocal<ExpandedPorts> FORWARD = ThreadLocal.withInitial(ExpandedPorts::new);
    static final ThreadLocal<ExpandedPorts> BACKWARD = ThreadLocal.withInitial(ExpandedPorts::new);

    private int[] counts = IntSets.EMPTY;
    private int[] portIndexes = IntSets.EMPTY;
    private long[] costs = {};

    void clear(int domainCount) {
        if (counts.length < domainCount) {
            counts = new int[domainCount];
            portIndexes = new int[domainCount * MAX_PORT_COUNT];
            costs = new long[portIndexes.length];
        }
        Arrays.fill(counts, 0, domainCount, 0);
    }

    /** Returns the index of a port that dominates {@code portIndex}. Without one, adds the port and returns {@link #NONE}. */
    int findOrAddDominator(int domain, DomainCosts domainCosts, int portIndex, long cost) {
        if (!domainCosts.isMetric) {
            return NONE;
        }
        int slot = domain * MAX_PORT_COUNT;
        int rowOffset = portIndex * domainCosts.portCount;
        for (int endSlot = slot + counts[domain]; slot < endSlot; slot++) {
            int legUs = domainCosts.portLatenciesUs[rowOffset + portIndexes[slot]];
            if (costs[slot] + legUs <= cost && legUs < Latency.UNREACHABLE) {
                return portIndexes[slot];
            }
        }
        if (counts[domain] < MAX_PORT_COUNT) {
            counts[domain]++;
            portIndexes[slot] = portIndex;
            costs[slot] = cost;
        }
        return NONE;
    }
}
