package io.bulkhead.openflow.pipeline;

import io.bulkhead.openflow.DataPlane.FlowMatch;
import io.bulkhead.openflow.DataPlane.IngressEntry;
import io.bulkhead.openflow.RuleId;
import io.bulkhead.openflow.RuleId.IngressId;
import java.util.List;

/** One of the paths of an ingress entry that sends each packet on several. */
record Copy(FlowMatch match, int queueClass, IngressEntry path) {
    IngressId getId() {
        return new IngressId(match, path.version());
    }

    /** Returns whether this is its flow's first path, and {@code ids} has a path of that flow. */
    boolean replacesOneOf(List<RuleId> ids) {
        return !path.isDuplicate()
                && ids.stream()
                        .anyMatch(id ->
                                id instanceof IngressId other && other.match().equals(match));
    }
}
