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
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the directories of one group after another. */
final class DeploymentWriter {
    /** Fills a credentials directory, or requests the certificate for it. */
    interface CredentialsSource {
        void writeCredentials(Identity identity, List<String> hosts, Path directory) throws IOException;
    }

    private record Port(String process, Service service) {}

    private final Deployment deployment;
    private final AddressPlan addresses;
    private final CredentialsSource credentialsSource;
    private final Map<Port, Address> listenAddresses = new HashMap<>();

    DeploymentWriter(Deployment deployment, AddressPlan addresses, CredentialsSource credentialsSource) {
        this.deployment = deployment;
        this.addresses = addresses;
        this.credentialsSource = credentialsSource;
    }

    void writeParent(ParentInventory inventory, int gatewayCount) throws IOException {
        writeGroup(PARENT_GROUP, inventory, caller -> List.of());
        String secret = ApiToken.generateSecret();
        List<ApiToken> tokens = List.of(new ApiToken("admin", ApiToken.ADMIN_ROLE, ApiToken.hashSecret(secret)));
        List<String> urls = new ArrayList<>();
        for (int number = 1; number <= gatewayCount; number++) {
            String name = ProcessNames.getGatewayName(number);
            Address address = getDialAddress(ProcessNames.getAdministratorName(PARENT_GROUP), name, Service.API);
            List<Address> parents = List.copyOf(
                    getReplicaAddresses(name, PARENT_GROUP, Service.GATEWAYS).values());
            writeProcess(
                    new Identity(Role.GATEWAY, PARENT_GROUP, name),
                    Stream.of(address.host(), Address.LOOPBACK, "localhost")
                            .distinct()
                            .toList(),
                    new GatewayConfig(name, getListenAddress(name, Service.API), parents, tokens));
            urls.add("https://" + address);
        }
        String caFile =
                deployment.getAuthorityDirectory().resolve(PemFiles.AUTHORITY).toString();
        JsonFiles.write(deployment.getClientFile(), new ClientConfig(urls.get(0), urls, secret, caFile));
    }

    /** @param parentAddresses the addresses of the parent's replicas, for the name of the replica that dials them */
    void writeDomain(DomainInventory inventory, Function<String, List<Address>> parentAddresses) throws IOException {
        String domain = inventory.getId();
        writeGroup(domain, inventory, parentAddresses);
        String name = ProcessNames.getSwitchesName(domain);
        List<Address> controllers =
                List.copyOf(getReplicaAddresses(name, domain, Service.OPENFLOW).values());
        writeProcess(new Identity(Role.SWITCH, domain, name), List.of(), new SwitchesConfig(domain, controllers));
    }

    List<Address> getParentAddresses(String caller) {
        return List.copyOf(
                getReplicaAddresses(caller, PARENT_GROUP, Service.CHILDREN).values());
    }

    private void writeGroup(String group, MessageLite inventory, Function<String, List<Address>> parentAddresses)
            throws IOException {
        for (String name : ProcessNames.getReplicaNames(group)) {
            Map<Service, Address> listen = new EnumMap<>(Service.class);
            ControllerConfig.getServices(group)
                    .forEach(service -> listen.put(service, getListenAddress(name, service)));
            Map<String, Address> replicas = getReplicaAddresses(name, group, Service.RAFT);
            writeProcess(
                    new Identity(Role.CONTROLLER, group, name),
                    List.of(),
                    new ControllerConfig(name, group, listen, replicas, parentAddresses.apply(name)));
            deployment.getProcess(name).writeInventory(inventory);
        }
        String name = ProcessNames.getAdministratorName(group);
        writeProcess(
                new Identity(Role.ADMINISTRATOR, group, name),
                List.of(),
                new AdministratorConfig(group, getReplicaAddresses(name, group, Service.ADMINISTRATION)));
    }

    private void writeProcess(Identity identity, List<String> hosts, Object config) throws IOException {
        ProcessDirectory directory = deployment.getProcess(identity.name());
        directory.writeConfig(config);
        credentialsSource.writeCredentials(identity, hosts, directory.getCredentialsDirectory());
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
