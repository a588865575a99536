package io.bulkhead.simulator.network;

import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.Arrays;

/** Where a flow's packet must leave the network, and with which bytes. */
record Receiver(Endpoint endpoint, SampleFrame sample) {
    Frame createFrame() {
        return new Frame(sample.getSent());
    }

    boolean accepts(SwitchNode node, int port, Frame frame) {
        return port == endpoint.port()
                && node.getId().equals(endpoint.switchId())
                && Arrays.equals(frame.toByteArray(), sample.getDelivered());
    }
}
