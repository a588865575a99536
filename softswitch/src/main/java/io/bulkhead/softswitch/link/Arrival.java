package io.bulkhead.softswitch.link;

import io.bulkhead.softswitch.core.Port;
import io.bulkhead.softswitch.pipeline.Frame;
import org.jspecify.annotations.Nullable;

/** A frame on its way to a port of a switch. */
final class Arrival {
    final SwitchNode node;
    final Port port;
    final Frame frame;

    /** Null for an access port. */
    final @Nullable LinkEnd linkEnd;

    boolean isPrefetched;

    Arrival(SwitchNode node, Port port, @Nullable LinkEnd linkEnd, Frame frame) {
        this.node = node;
        this.port = port;
        this.linkEnd = linkEnd;
        this.frame = frame;
    }

    boolean canBeReceived() {
        return linkEnd == null ? node.isPowered : linkEnd.isOperating();
    }
}
