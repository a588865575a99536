package io.bulkhead.simulator.network;

import io.bulkhead.model.network.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The record of a data packet in flight. */
public final class Packet {
    public static final String DELIVERED = "DELIVERED";

    final Endpoint destination;
    final List<Wire> wires = new ArrayList<>();
    private final BiConsumer<List<Wire>, String> listener;

    Packet(Endpoint destination, BiConsumer<List<Wire>, String> listener) {
        this.destination = destination;
        this.listener = listener;
    }

    void finish(String outcome) {
        listener.accept(wires, outcome);
    }
}
