package io.bulkhead.routing;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The abstract graph at one instant. Immutable and thread-safe. */
public final class TopologyView {
    /**
     * Copies its arguments.
     *
     * @param costs by domain number; null for an unavailable domain
     * @param usableLinks by boundary link number
     */
    public TopologyView(BoundaryTopology topology, @Nullable DomainCosts[] costs, BitSet usableLinks) {}
}
