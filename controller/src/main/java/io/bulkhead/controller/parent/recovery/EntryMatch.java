package io.bulkhead.controller.parent.recovery;

import io.bulkhead.controller.parent.state.Flow;
import io.bulkhead.controller.parent.state.FlowTable;
import io.bulkhead.protocol.Ingress;
import io.bulkhead.protocol.IngressOrBuilder;
import io.bulkhead.protocol.Orphan;
import org.jspecify.annotations.Nullable;

/** What an ingress entry shows of its flow. */
public record EntryMatch(String source, int destinationIp, int protocol, int port, boolean isReverse) {
    public EntryMatch(IngressOrBuilder request) {
        this(
                request.getSpec().getSource(),
                request.getDestinationIp(),
                request.getSpec().getProtocolValue(),
                request.getSpec().getPort(),
                request.getReverse());
    }

    public EntryMatch(Flow direction) {
        this(
                direction.getSpec().getSource(),
                direction.destination.getIp(),
                direction.getSpec().getProtocolValue(),
                direction.getSpec().getPort(),
                direction.isReverse());
    }

    EntryMatch(Orphan orphan) {
        this(
                orphan.getSource(),
                orphan.getDestinationIp(),
                orphan.getProtocolValue(),
                orphan.getPort(),
                orphan.getReverse());
    }

    /** Returns the direction that has both the key and the match of {@code request}. */
    public static @Nullable Flow findFlow(FlowTable flows, Ingress request) {
        Flow direction = flows.findByKey(request.getFlowKey());
        return direction != null && new EntryMatch(direction).equals(new EntryMatch(request)) ? direction : null;
    }
}
