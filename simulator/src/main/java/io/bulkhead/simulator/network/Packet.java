package io.bulkhead.simulator.network;

import io.bulkhead.softswitch.pipeline.Frame;
import java.util.ArrayList;
import java.util.List;

/** The record of a data packet in flight. */
public final class Packet {
    public static final String DELIVERED = "DELIVERED";

    /** Observes the end of each copy of a packet. */
    public interface Listener {
        /** {@code version} is 0 unless the ingress switch has given the copy a tunnel ID. */
        void onOutcome(long version, List<Wire> wires, String outcome);
    }

    final Receiver destination;
    final List<Wire> wires = new ArrayList<>();
    private final long version;
    private final Listener listener;

    Packet(Receiver destination, long version, Listener listener) {
        this.destination = destination;
        this.version = version;
        this.listener = listener;
    }

    /** Returns the record of {@code frame}, which a switch has output for this packet. */
    Packet getCopy(Frame frame) {
        if (wires.isEmpty() && !destination.ownsCopy(frame)) {
            // Another receiver of the stream is checked with packets of its own.
            return new Packet(destination, 0, (otherVersion, otherWires, outcome) -> {});
        }
        return frame.getTunnelId() == 0 ? this : new Packet(destination, frame.getTunnelId(), listener);
    }

    void finish(String outcome) {
        listener.onOutcome(version, wires, outcome);
    }
}
