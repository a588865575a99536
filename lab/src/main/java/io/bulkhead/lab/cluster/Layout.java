package io.bulkhead.lab.cluster;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.Streams;
import io.bulkhead.lab.workload.Action.Peers;
import io.bulkhead.transport.Address;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a lab's processes run.
 *
 * @param machines where each machine takes commands. The first is that of the first gateway: it runs the client and
 *     the proxies, and serves its clock at this address instead.
 * @param token authenticates those commands
 * @param isolatableGroups the groups whose connections all pass through {@code proxyRoutes}
 */
public record Layout(
        List<Address> machines,
        String token,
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

    /** A proxy that carries traffic while none of {@code isolationKeys} is isolated. Release 0.2.0 stored them under the alias. */
    public record ProxyRoute(
            Address listenAddress,
            Address target,
            @JsonAlias("processes") Set<String> isolationKeys,
            int oneWayDelayUs) {}

    /** Names the connections between {@code process} and {@code peers}, or all of its connections for null. */
    static String getIsolationKey(String process, @Nullable Peers peers) {
        return peers == null ? process : process + "/" + peers;
    }

    @JsonIgnore
    public String getFirstMachine() {
        return machines.get(0).host();
    }

    public Address getMachine(String name) {
        return machines.stream()
                .filter(address -> address.host().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("host=\"" + name + "\"; expected one of "
                        + machines.stream().map(Address::host).toList()));
    }

    /** Returns the command, monitoring and proxy ports. On one machine, the lab's other ports lie between them. */
    public List<Integer> listPorts() {
        return Streams.concat(
                        machines.stream(),
                        replicas.stream().map(Replica::monitoringAddress),
                        proxyRoutes.stream().map(ProxyRoute::listenAddress))
                .map(Address::port)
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
