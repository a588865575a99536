package io.bulkhead.model.network;

import java.util.List;

/**
 * A full-duplex link between the switches {@code a} and {@code b}.
 *
 * @param capacityKbps the capacity of each direction
 * @param portA the port at switch {@code a}; {@link Network#UNASSIGNED} lets the network assign one
 * @param portB the port at switch {@code b}, likewise
 */
public record Link(
        String id, String a, String b, int latencyUs, long capacityKbps, List<String> srlgs, int portA, int portB) {
    public Link {
        srlgs = srlgs.stream().distinct().toList();
    }

    public Link(String id, String a, String b, int latencyUs, long capacityKbps, List<String> srlgs) {
        this(id, a, b, latencyUs, capacityKbps, srlgs, Network.UNASSIGNED, Network.UNASSIGNED);
    }
}
