package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import java.util.ArrayList;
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

    static List<Copy> listActiveCopies(List<FlowIngress> flows) {
        List<Copy> copies = new ArrayList<>();
        for (FlowIngress flow : flows) {
            copies.add(new Copy(flow.match, flow.queueClass, flow.first));
            if (flow.second != null && flow.second.isDuplicate()) {
                copies.add(new Copy(flow.match, flow.queueClass, flow.second));
            }
        }
        return copies;
    }

    static List<Copy> listStandbyCopies(List<FlowIngress> flows) {
        List<Copy> copies = new ArrayList<>();
        for (FlowIngress flow : flows) {
            if (flow.second != null && !flow.second.isDuplicate()) {
                copies.add(new Copy(flow.match, flow.queueClass, flow.second));
            }
        }
        return copies;
    }
}
