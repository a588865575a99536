package io.bulkhead.deployment;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.bulkhead.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The configuration of one gateway.
 *
 * @param listen the address of the HTTPS API
 * @param parents the {@link Service#GATEWAYS} address that it dials for each parent replica
 * @param domains the same for the replicas of each domain, by its ID; dialed only when a request needs the domain
 * @param publicMetrics other machines may read {@code /metrics}
 * @param site names the hosts that can be lost together with its own; may be empty
 */
public record GatewayConfig(
        String name,
        Address listen,
        List<Address> parents,
        Map<String, List<Address>> domains,
        List<ApiToken> tokens,
        boolean publicMetrics,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String site) {
    GatewayConfig addDomains(Map<String, List<Address>> added) {
        Map<String, List<Address>> all = new TreeMap<>(domains);
        all.putAll(added);
        return new GatewayConfig(name, listen, parents, all, tokens, publicMetrics, site);
    }

    public GatewayConfig withTokens(List<ApiToken> newTokens) {
        return new GatewayConfig(name, listen, parents, domains, newTokens, publicMetrics, site);
    }
}
