package io.bulkhead.deployment;

import static io.bulkhead.transport.Identity.PARENT_GROUP;

import com.google.protobuf.MessageLite;
import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.ParentInventory;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PemFiles;
import io.bulkhead.transport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the processes of some groups, and then writes them, so that a bad address plan leaves no file behind. */
final class DeploymentWriter {
    private static final List<Service> PARENT_SERVICES =
            List.of(Service.RAFT, Service.ADMINISTRATION, Service.MONITORING, Service.CHILDREN, Service.GATEWAYS);
    private static final List<Service> REGION_SERVICES =
            List.of(Service.RAFT, Service.ADMINISTRATION, Service.MONITORING, Service.CHILDREN);
    private static final List<Service> DOMAIN_SERVICES =
            List.of(Service.RAFT, Service.ADMINISTRATION, Service.MONITORING, Service.OPENFLOW, Service.GATEWAYS);

    /** The group above a planned one, with the addresses of its replicas for the name of the replica that dials them. */
    record Parent(String group, Function<String, List<Address>> addressesByCaller) {}

    /** Fills a credentials directory, or requests the certificate for it. Must be thread-safe. */
    interface CredentialsSource {
        void writeCredentials(Identity identity, List<String> hosts, Path directory) throws IOException;
    }

    private record Port(String process, Service service) {}

    private record PlannedProcess(
            Identity identity,
            Object config,
            List<String> hosts,
            @Nullable MessageLite inventory) {}

    private final Deployment deployment;
    private final AddressPlan addresses;
    private final Map<Port, Address> listenAddresses = new HashMap<>();
    private final List<PlannedProcess> processes = new ArrayList<>();
    private final List<String> domainIds = new ArrayList<>();
    private @Nullable ClientConfig clientConfig;

    DeploymentWriter(Deployment deployment, AddressPlan addresses) {
        this.deployment = deployment;
        this.addresses = addresses;
    }

    void planParent(ParentInventory inventory, int gatewayCount) {
        if (gatewayCount < 1) {
            throw new IllegalArgumentException("the gateway count is " + gatewayCount + "; expected at least 1");
        }
        planGroup(PARENT_GROUP, PARENT_SERVICES, inventory, new Parent(PARENT_GROUP, caller -> List.of()), false);
        String secret = ApiToken.generateSecret();
        List<ApiToken> tokens = List.of(ApiToken.createAdminToken("admin", secret, ApiToken.DEFAULT_LIFETIME));
        List<String> urls = new ArrayList<>();
        for (int number = 1; number <= gatewayCount; number++) {
            String name = ProcessNames.getGatewayName(number);
            Address address = getDialAddress(ProcessNames.getAdministratorName(PARENT_GROUP), name, Service.API);
            List<Address> parents = listReplicaAddresses(name, PARENT_GROUP, Service.GATEWAYS);
            processes.add(new PlannedProcess(
                    new Identity(Role.GATEWAY, PARENT_GROUP, name),
                    new GatewayConfig(
                            name,
                            getListenAddress(name, Service.API),
                            parents,
                            Map.of(),
                            tokens,
                            false,
                            addresses.getSite(name)),
                    Stream.of(address.host(), Address.LOOPBACK, "localhost")
                            .distinct()
                            .toList(),
                    null));
            urls.add("https://" + address);
        }
        Path caFile =
                deployment.root().relativize(deployment.getAuthorityDirectory().resolve(PemFiles.AUTHORITY));
        clientConfig = new ClientConfig(urls.get(0), urls, secret, caFile.toString());
    }

    void planRegion(String region, ParentInventory inventory, Parent parent) {
        planGroup(region, REGION_SERVICES, inventory, parent, false);
    }

    void planDomain(DomainInventory inventory, Parent parent, boolean sharesInterior) {
        String domain = inventory.getId();
        planGroup(domain, DOMAIN_SERVICES, inventory, parent, sharesInterior);
        domainIds.add(domain);
        String name = ProcessNames.getSwitchesName(domain);
        SwitchesConfig config = new SwitchesConfig(domain, listReplicaAddresses(name, domain, Service.OPENFLOW));
        processes.add(new PlannedProcess(new Identity(Role.SWITCH, domain, name), config, List.of(), null));
    }

    Parent getPlannedParent(String group) {
        return new Parent(group, caller -> listReplicaAddresses(caller, group, Service.CHILDREN));
    }

    private GatewayConfig addPlannedDomains(GatewayConfig gateway) {
        Map<String, List<Address>> added = new HashMap<>();
        domainIds.forEach(domain -> added.put(domain, listReplicaAddresses(gateway.name(), domain, Service.GATEWAYS)));
        return gateway.addDomains(added);
    }

    /** Ends with the administrators' configurations, so that {@link Deployment#hasGroup} is false after an interruption. */
    void writeFiles(CredentialsSource credentialsSource) throws IOException {
        // Each file costs two syncs, and 400 domains have about 20,000 files.
        Map<String, PlannedProcess> processesByName =
                processes.stream().collect(Collectors.toMap(process -> process.identity.name(), process -> process));
        ParallelCalls.callAll(processesByName.keySet(), name -> {
            writeProcess(Objects.requireNonNull(processesByName.get(name)), credentialsSource);
            return name;
        });
        ParallelCalls.callAll(domainIds, domain -> {
            new OpenFlowAuthority(deployment, domain).replaceAuthority();
            return domain;
        });
        if (clientConfig != null) {
            JsonFiles.write(deployment.getClientFile(), clientConfig);
        }
        for (String name : deployment.listProcessNames()) {
            if (ProcessNames.isGateway(name)) {
                ProcessDirectory gateway = deployment.getProcess(name);
                gateway.writeConfig(addPlannedDomains(gateway.readConfig(GatewayConfig.class)));
            }
        }
        for (PlannedProcess process : processes) {
            if (process.config instanceof AdministratorConfig) {
                deployment.getProcess(process.identity.name()).writeConfig(process.config);
            }
        }
    }

    private void writeProcess(PlannedProcess process, CredentialsSource credentialsSource) throws IOException {
        String name = process.identity.name();
        ProcessDirectory directory = deployment.getProcess(name);
        if (!(process.config instanceof AdministratorConfig)) {
            directory.writeConfig(process.config);
        }
        credentialsSource.writeCredentials(process.identity, process.hosts, directory.getCredentialsDirectory());
        if (process.inventory != null) {
            directory.writeInventory(process.inventory);
        }
        if (process.config instanceof ControllerConfig config) {
            SystemdUnit.write(directory, name, "controller", config.selectJvmOptions());
        } else if (process.config instanceof GatewayConfig) {
            SystemdUnit.write(directory, name, "gateway", JvmOptions.GATEWAY);
        }
    }

    private void planGroup(
            String group, List<Service> services, MessageLite inventory, Parent parent, boolean sharesInterior) {
        // First, so that an address plan can give each replica consecutive ports.
        for (String name : ProcessNames.getReplicaNames(group)) {
            services.forEach(service -> getListenAddress(name, service));
        }
        for (String name : ProcessNames.getReplicaNames(group)) {
            Map<Service, Address> listen = new EnumMap<>(Service.class);
            services.forEach(service -> listen.put(service, getListenAddress(name, service)));
            Map<String, Address> replicas = getReplicaAddresses(name, group, Service.RAFT);
            ControllerConfig config = new ControllerConfig(
                    name,
                    group,
                    listen,
                    replicas,
                    parent.group,
                    parent.addressesByCaller.apply(name),
                    sharesInterior,
                    false,
                    addresses.getSite(name));
            processes.add(new PlannedProcess(new Identity(Role.CONTROLLER, group, name), config, List.of(), inventory));
        }
        String name = ProcessNames.getAdministratorName(group);
        var config = new AdministratorConfig(group, getReplicaAddresses(name, group, Service.ADMINISTRATION));
        processes.add(new PlannedProcess(new Identity(Role.ADMINISTRATOR, group, name), config, List.of(), inventory));
    }

    private List<Address> listReplicaAddresses(String caller, String group, Service service) {
        return List.copyOf(getReplicaAddresses(caller, group, service).values());
    }

    private Map<String, Address> getReplicaAddresses(String caller, String group, Service service) {
        Map<String, Address> replicas = new LinkedHashMap<>();
        ProcessNames.getReplicaNames(group).forEach(name -> replicas.put(name, getDialAddress(caller, name, service)));
        return replicas;
    }

    private Address getDialAddress(String caller, String process, Service service) {
        return addresses.getDialAddress(caller, process, service, getListenAddress(process, service));
    }

    private Address getListenAddress(String process, Service service) {
        return listenAddresses.computeIfAbsent(
                new Port(process, service), port -> addresses.getListenAddress(process, service));
    }
}
