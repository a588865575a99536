package io.bulkhead.simulator.network;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;
import java.util.List;

/** The match of one direction of a flow, which is how the switches know it. A reply has {@code port} as its source. */
public record FlowKey(String source, String destination, IpProtocol protocol, int port, boolean isReply) {
    public static FlowKey of(FlowSpec spec) {
        return new FlowKey(spec.getSource(), spec.getDestination(), spec.getProtocol(), spec.getPort(), false);
    }

    /** Returns the key of each direction, the forward one first. */
    public static List<FlowKey> listKeys(FlowSpec spec) {
        return spec.getBidirectional()
                ? List.of(
                        of(spec),
                        new FlowKey(
                                /* source= */ spec.getDestination(),
                                /* destination= */ spec.getSource(),
                                spec.getProtocol(),
                                spec.getPort(),
                                true))
                : List.of(of(spec));
    }
}
