package io.bulkhead.model.network;

/**
 * A host on its own access port.
 *
 * @param ip the IPv4 address; see {@link Addresses}
 * @param port {@link Network#UNASSIGNED} lets the network assign one
 * @param mac 48 bits; {@link Network#UNASSIGNED} lets the network assign one
 */
public record Endpoint(String id, String switchId, int ip, int port, long mac) {
    public Endpoint(String id, String switchId, int ip) {
        this(id, switchId, ip, Network.UNASSIGNED, Network.UNASSIGNED);
    }
}
