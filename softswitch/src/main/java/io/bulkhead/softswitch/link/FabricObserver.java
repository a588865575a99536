package io.bulkhead.softswitch.link;

import io.bulkhead.softswitch.pipeline.DropReason;
import io.bulkhead.softswitch.pipeline.Frame;

/** Sees what happens in one {@link Fabric}, on its thread. Indexes are those of {@link Wiring}. */
public interface FabricObserver {
    FabricObserver NONE = new FabricObserver() {};

    /** {@code frame} has entered a link, which may still lose it. */
    default void onLinkEntered(Frame frame, int linkIndex) {}

    /** {@code frame} has left through the access port of an endpoint. */
    default void onDelivered(Frame frame, int endpointIndex) {}

    default void onDropped(Frame frame, DropReason reason) {}

    /** A switch has executed a flow-mod, group-mod or meter-mod, whose wire format is {@code change}. */
    default void onTableChange(int switchIndex, byte[] change, long nowNs) {}

    /** A switch has restarted with empty tables. */
    default void onReboot(int switchIndex, long nowNs) {}
}
