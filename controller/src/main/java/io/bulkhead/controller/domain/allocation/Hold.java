package io.bulkhead.controller.domain.allocation;

import io.bulkhead.controller.domain.ingress.IngressFlow;
import io.bulkhead.routing.Leg;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Capacity on some legs, set aside in memory for a flow that has not been committed to them. */
final class Hold {
    final long flowKey;
    final List<Leg> legs;
    final int rank;

    /** 0 once it has been displaced. */
    long bandwidthKbps;

    /** Set if this domain routes the flow, and so may end the hold by itself. */
    @Nullable
    IngressFlow localFlow;

    /** It fitted only with the credit for a path that it is to replace. */
    boolean isOverbooked;

    /** A more urgent request may displace it: it is real, and has been neither prepared, displaced nor released. */
    boolean isRevocable;

    /** The latest {@code free_kbps} that the parent has been given for it; 0 for a local flow's. */
    int reportedFreeKbps;

    Hold(long flowKey, List<Leg> legs, long bandwidthKbps, int rank) {
        this.flowKey = flowKey;
        this.legs = legs;
        this.bandwidthKbps = bandwidthKbps;
        this.rank = rank;
    }
}
