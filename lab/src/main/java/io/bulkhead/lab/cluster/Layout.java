package io.bulkhead.lab.cluster;

import io.bulkhead.transport.Address;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where a lab's processes run.
 *
 * @param isolatableGroups the groups whose connections all pass through {@code proxyRoutes}
 */
public record Layout(
        List<Replica> replicas,
        List<Gateway> gateways,
        Set<String> isolatableGroups,
        List<ProxyRoute> proxyRoutes,
        Slowdown slowdown) {

    public record Replica(String name, String group, Address monitoringAddress) {
        public String host() {
            return monitoringAddress.host();
        }
    }

    public record Gateway(String name, String host) {}

    /** A proxy that carries traffic while none of {@code processes} is isolated. */
    public record ProxyRoute(Address listenAddress, Address target, Set<String> processes, int oneWayDelayUs) {}

    /** The first host is that of the first gateway. It also runs the switches and the proxies. */
    public List<String> listHosts() {
        return Stream.concat(
                        gateways.stream().map(Gateway::host), replicas.stream().map(Replica::host))
                .distinct()
                .toList();
    }

    public List<String> listGroups() {
        return replicas.stream().map(Replica::group).distinct().toList();
    }

    public List<Replica> listReplicas(String group) {
        return replicas.stream()
                .filter(replica -> replica.group().equals(group))
                .toList();
    }
}
