package io.bulkhead.lab.cluster;

import io.bulkhead.deployment.AddressPlan;
import io.bulkhead.deployment.ApiToken;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.Service;
import io.bulkhead.lab.workload.Action.Peers;
import io.bulkhead.softswitch.host.HostLayout;
import io.bulkhead.transport.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds proxies to another address plan while a deployment is written, and then yields the {@link Layout}. */
final class LayoutPlanner implements AddressPlan {
    private record RouteKey(Address target, Set<String> isolationKeys, int oneWayDelayUs) {}

    private static final Map<Service, Peers> CALLERS_BY_SERVICE =
            Map.of(Service.OPENFLOW, Peers.SWITCHES, Service.CHILDREN, Peers.CHILDREN);

    private final List<String> groups;
    private final AddressPlan placement;
    private final @Nullable String bindAddress;
    private final Set<String> isolatableGroups;
    private final Slowdown slowdown;
    private final Map<String, Address> monitoringAddresses = new HashMap<>();
    private final Map<String, String> hostsByProcess = new HashMap<>();
    private final Map<RouteKey, Address> proxyAddresses = new LinkedHashMap<>();

    /** With a null {@code bindAddress}, a process listens on the name of its host. */
    LayoutPlanner(
            List<String> groups,
            AddressPlan placement,
            @Nullable String bindAddress,
            Set<String> isolatableGroups,
            Slowdown slowdown) {
        this.slowdown = slowdown;
        this.groups = groups;
        this.placement = placement;
        this.bindAddress = bindAddress;
        this.isolatableGroups = isolatableGroups;
    }

    @Override
    public Address getListenAddress(String process, Service service) {
        Address address = placement.getListenAddress(process, service);
        hostsByProcess.put(process, address.host());
        if (service == Service.MONITORING) {
            monitoringAddresses.put(process, address);
        }
        return bindAddress == null ? address : new Address(bindAddress, address.port());
    }

    @Override
    public Address getDialAddress(String caller, String process, Service service, Address listenAddress) {
        Address target = new Address(getHost(process), listenAddress.port());
        Set<String> isolationKeys = new HashSet<>();
        addIsolationKeys(isolationKeys, caller, service == Service.CHILDREN ? Peers.PARENT : null);
        addIsolationKeys(isolationKeys, process, CALLERS_BY_SERVICE.get(service));
        int delayUs = slowdown.getOneWayDelayUs(service);
        if ((isolationKeys.isEmpty() && delayUs == 0) || caller.equals(process)) {
            return target;
        }
        return proxyAddresses.computeIfAbsent(
                new RouteKey(target, isolationKeys, delayUs), key -> placement.getListenAddress(process, service));
    }

    /** The first machine is that of the first gateway. */
    String getFirstMachine() {
        return getHost(ProcessNames.getGatewayName(1));
    }

    /** @param allocateAddress returns an unused port on a machine */
    Layout getLayout(HostLayout switchHosts, Function<String, Address> allocateAddress) {
        List<Layout.Replica> replicas = new ArrayList<>();
        for (String group : groups) {
            for (String name : ProcessNames.getReplicaNames(group)) {
                replicas.add(new Layout.Replica(name, group, Objects.requireNonNull(monitoringAddresses.get(name))));
            }
        }
        List<Layout.Gateway> gateways = IntStream.rangeClosed(1, Deployment.DEFAULT_GATEWAY_COUNT)
                .mapToObj(ProcessNames::getGatewayName)
                .map(name -> new Layout.Gateway(name, getHost(name)))
                .toList();
        List<Layout.ProxyRoute> routes = new ArrayList<>();
        proxyAddresses.forEach((key, address) ->
                routes.add(new Layout.ProxyRoute(address, key.target(), key.isolationKeys(), key.oneWayDelayUs())));
        List<Address> machines = Stream.of(
                        gateways.stream().map(Layout.Gateway::host),
                        replicas.stream().map(Layout.Replica::host),
                        switchHosts.addresses().stream().map(Address::host))
                .flatMap(Function.identity())
                .distinct()
                .map(allocateAddress)
                .toList();
        return new Layout(machines, ApiToken.generateSecret(), replicas, gateways, isolatableGroups, routes, slowdown);
    }

    private String getHost(String process) {
        return Objects.requireNonNull(hostsByProcess.get(process));
    }

    private void addIsolationKeys(Set<String> keys, String process, @Nullable Peers peers) {
        if (isIsolatable(process)) {
            keys.add(Layout.getIsolationKey(process, null));
            keys.add(Layout.getIsolationKey(process, peers));
        }
    }

    private boolean isIsolatable(String process) {
        return isolatableGroups.stream()
                .anyMatch(group -> ProcessNames.getReplicaNames(group).contains(process));
    }
}
