package io.bulkhead.softswitch.core;

import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;

/** All that leaves a switch other than to its controllers. No method may call back into the switch. */
public interface SwitchOutput {
    /** Takes ownership of {@code frame}. It is called for a port that is down, too: the link loses the frame. */
    void transmit(Port port, Frame frame, long nowNs);

    default void onDrop(Frame frame, DropReason reason) {}

    /** The switch has executed a flow-mod, group-mod or meter-mod, whose wire format is {@code change}. */
    default void onTableChange(byte[] change, long nowNs) {}
}
