package io.bulkhead.simulator.network;

import io.bulkhead.model.network.Link;

/** One direction of a link. {@code index} is twice the link's index in the network, plus 1 from b to a. */
public record Wire(int index, Link link, SwitchNode from, int fromPort, SwitchNode to, int toPort) {
    @Override
    public String toString() {
        return link.id();
    }
}
