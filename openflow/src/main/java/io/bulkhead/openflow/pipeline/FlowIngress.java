package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one {@link io.bulkhead.openflow.DataPlane#putIngress}. */
record FlowIngress(
        FlowMatch match,
        int queueClass,
        long rateKbps,
        IngressEntry first,
        @Nullable IngressEntry second) {
    /** Returns whether one cookie for each entry tells all that a new leader must know. */
    boolean needsNoTags() {
        return match.getReceiver() == 0 && (second == null || !second.isDuplicate());
    }

    void addCopies(List<Copy> activeCopies, List<Copy> standbyCopies) {
        activeCopies.add(new Copy(match, queueClass, first));
        if (second != null) {
            (second.isDuplicate() ? activeCopies : standbyCopies).add(new Copy(match, queueClass, second));
        }
    }
}
