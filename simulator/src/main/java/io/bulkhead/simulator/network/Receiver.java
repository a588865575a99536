package io.bulkhead.simulator.network;

import io.bulkhead.model.Receivers;
import io.bulkhead.model.match.SampleFrame;
import io.bulkhead.model.network.Endpoint;
import io.bulkhead.softswitch.pipeline.Frame;
import java.util.Arrays;

/** Where a flow's packet must leave the network, and with which bytes. */
record Receiver(Endpoint endpoint, SampleFrame sample, long tag) {
    /** Returns whether the ingress switch has output {@code frame} for this receiver, and not for another of its stream. */
    boolean ownsCopy(Frame frame) {
        return Receivers.findCopyTag(frame.getCookie(), frame.getPreviousTunnelId()) == tag;
    }

    Frame createFrame() {
        return new Frame(padFrame(sample.getSent()));
    }

    boolean accepts(SwitchNode node, int port, Frame frame) {
        return port == endpoint.port()
                && node.getId().equals(endpoint.switchId())
                && Arrays.equals(SampleFrame.removeQueueMark(frame.toByteArray()), padFrame(sample.getDelivered()));
    }

    /** The simulator's frames have 64 bytes. */
    private static byte[] padFrame(byte[] bytes) {
        return Arrays.copyOf(bytes, bytes.length + Integer.BYTES);
    }
}
