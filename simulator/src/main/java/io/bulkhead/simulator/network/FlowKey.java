package io.bulkhead.simulator.network;

import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.IpProtocol;

/** The match of a flow, which is how the switches know it. */
public record FlowKey(String source, String destination, IpProtocol protocol, int port) {
    public static FlowKey of(FlowSpec spec) {
        return new FlowKey(spec.getSource(), spec.getDestination(), spec.getProtocol(), spec.getPort());
    }
}
