package io.bulkhead.softswitch.pipeline;

/** Where the frames of one output port go. */
public interface Egress {
    /** Takes ownership of {@code frame}. */
    void transmit(Frame frame, long nowNs);
}
