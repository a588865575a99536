package io.bulkhead.model.network;

import io.bulkhead.model.Prefix;
import io.bulkhead.model.match.Prefixes;
import java.util.List;

/**
 * A host or a LAN on an access port.
 *
 * @param ip the IPv4 address of a host, or 0 for a LAN; see {@link Addresses}
 * @param port {@link Network#UNASSIGNED} lets the network assign one
 * @param mac 48 bits; {@link Network#UNASSIGNED} lets the network assign one to a host
 */
public record Endpoint(String id, String switchId, int ip, int port, long mac, Lan lan) {
    public Endpoint(String id, String switchId, int ip) {
        this(id, switchId, ip, Network.UNASSIGNED, Network.UNASSIGNED);
    }

    public Endpoint(String id, String switchId, int ip, int port, long mac) {
        this(id, switchId, ip, port, mac, Lan.NONE);
    }

    public boolean isLan() {
        return !lan.prefixes().isEmpty();
    }

    public List<Prefix> listPrefixes() {
        return Prefixes.listPrefixes(lan.prefixes(), ip);
    }
}
