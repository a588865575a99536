package io.bulkhead.model.network;

import java.util.List;

/**
 * A full-duplex link between the switches {@code a} and {@code b}.
 *
 * @param capacityKbps the line rate of each direction
 * @param reservableKbps the part of it that flows may reserve
 * @param portA the port at switch {@code a}; {@link Network#UNASSIGNED} lets the network assign one
 * @param portB the port at switch {@code b}, likewise
 */
public record Link(
        String id,
        String a,
        String b,
        int latencyUs,
        long capacityKbps,
        long reservableKbps,
        List<String> srlgs,
        int portA,
        int portB) {
    public Link {
        srlgs = srlgs.stream().distinct().toList();
    }

    /** Creates a link whose capacity has the default headroom above {@code reservableKbps}. */
    public Link(
            String id,
            String a,
            String b,
            int latencyUs,
            long reservableKbps,
            List<String> srlgs,
            int portA,
            int portB) {
        this(
                id,
                a,
                b,
                latencyUs,
                LinkCapacities.computeCapacityKbps(reservableKbps),
                reservableKbps,
                srlgs,
                portA,
                portB);
    }

    /** Likewise, with unassigned ports. */
    public Link(String id, String a, String b, int latencyUs, long reservableKbps, List<String> srlgs) {
        this(id, a, b, latencyUs, reservableKbps, srlgs, Network.UNASSIGNED, Network.UNASSIGNED);
    }

    public boolean hasDefaultReservableRate() {
        return reservableKbps == LinkCapacities.computeDefaultReservableKbps(capacityKbps);
    }

    public Link withCapacityKbps(long kbps) {
        return new Link(id, a, b, latencyUs, kbps, reservableKbps, srlgs, portA, portB);
    }

    public Link withReservableKbps(long kbps) {
        return new Link(id, a, b, latencyUs, capacityKbps, kbps, srlgs, portA, portB);
    }
}
