package io.bulkhead.model.network;

import io.bulkhead.model.LanHost;
import io.bulkhead.model.Prefix;
import java.util.List;

/**
 * How the devices of an endpoint are addressed. A number is 0 if it is not configured. A single host has no prefixes, hosts
 * or next hop.
 *
 * @param prefixes sorted
 * @param nextHopMac takes the addresses of {@code prefixes} that {@code hosts} lacks
 */
public record Lan(List<Prefix> prefixes, int gatewayIp, List<LanHost> hosts, long nextHopMac, int vlanId) {
    public static final Lan NONE = new Lan(List.of(), 0, List.of(), 0, 0);
}
