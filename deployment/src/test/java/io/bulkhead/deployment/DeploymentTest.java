package io.bulkhead.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.model.DomainInventory;
import io.bulkhead.model.network.Contracts;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Inventories;
import io.bulkhead.model.network.Network;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.model.network.Switch;
import io.bulkhead.transport.Address;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.Identity;
import io.bulkhead.transport.PemFiles;
import io.bulkhead.transport.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeploymentTest {
    private final Path root;
    private final Inventories split;

    DeploymentTest(@TempDir Path root) throws IOException {
        this.root = root;
        split = TestNetworks.split(root, TestNetworks.TWO_DOMAINS);
    }

    @Test
    void listensOnDistinctLoopbackPortsAndKeepsEveryFilePrivate() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));

        assertThat(deployment.readListenAddresses()).hasSize(4 + 2 * 3 + 2);
        assertThat(deployment.readListenAddresses().values().stream().flatMap(List::stream))
                .doesNotHaveDuplicates()
                .allMatch(address -> address.host().equals(Address.LOOPBACK));
        for (Path file : listFiles(deployment.root())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .as("%s", file)
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void domainIsAbsentUntilAllItsFilesAreWritten() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        List<DomainInventory> added =
                List.of(split.domains().get(0).toBuilder().setId("east").build());
        Path obstacle = Files.createFile(deployment.root().resolve("openflow-authorities/east"));

        assertThatThrownBy(() -> deployment.addDomains(added, HostList.createLoopback(17_000)))
                .isInstanceOf(IOException.class);
        assertThat(deployment.hasGroup("east")).isFalse();

        Files.delete(obstacle);
        deployment.addDomains(added, HostList.createLoopback(17_000));

        assertThat(deployment.hasGroup("east")).isTrue();
        assertThat(deployment
                        .getProcess("switches-east")
                        .getCredentialsDirectory()
                        .resolve(PemFiles.AUTHORITY))
                .hasSameBinaryContentAs(obstacle.resolve(PemFiles.AUTHORITY));
        assertThat(deployment
                        .getProcess("gateway-1")
                        .readConfig(GatewayConfig.class)
                        .domains())
                .containsOnlyKeys("north", "carrier", "east");
    }

    @Test
    void replacesAReplicaAfterAnInterruptedAdditionOfADomain() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        List<DomainInventory> added =
                List.of(split.domains().get(0).toBuilder().setId("east").build());
        Files.createFile(deployment.root().resolve("openflow-authorities/east"));
        assertThatThrownBy(() -> deployment.addDomains(added, HostList.createLoopback(17_000)))
                .isInstanceOf(IOException.class);

        var changes = new ProcessReplacement(deployment).replaceProcess("controller-north-2", "spare", null, false);

        assertThat(changes.processes()).contains("admin-north", "controller-north-1", "gateway-1");
    }

    @Test
    void interruptedReplacementIsCompletedByItsRepeat() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        String name = "controller-north-2";
        String[] formerAddresses = deployment.readListenAddresses().get(name).stream()
                .map(address -> "\"" + address + "\"")
                .toArray(String[]::new);
        Path lastConfig = deployment.getProcess("switches-north").getConfigFile();
        String content = Files.readString(lastConfig);
        Files.writeString(lastConfig, "{");
        ProcessReplacement replacement = new ProcessReplacement(deployment);
        assertThatThrownBy(() -> replacement.replaceProcess(name, "spare", null, true))
                .hasMessageContaining("switches-north");
        Files.writeString(lastConfig, content);

        var changes = replacement.replaceProcess(name, "spare", null, true);

        for (String process : deployment.listProcessNames()) {
            assertThat(deployment.getProcess(process).getConfigFile()).content().doesNotContain(formerAddresses);
        }
        assertThat(changes.processes()).contains("controller-north-1", name, "gateway-1", "switches-north");
        assertThat(replacement.replaceProcess(name, null, null, true).processes())
                .isEmpty();
    }

    @Test
    void replacesTheNetworkFileWithAPrivateOne() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        Path file = Files.writeString(deployment.getNetworkFile(), "{\"domains\": [{\"id\": \"north\"}]}");
        Path previousFile = Files.createLink(root.resolve("previous.json"), file);
        Network network = new Network(
                List.of(new Domain("south", null, null)),
                List.of(new Switch("s1", "south", 1, null)),
                List.of(),
                List.of());

        deployment.writeNetwork(network);

        assertThat(previousFile).content().contains("north");
        assertThat(NetworkFile.read(file).switches()).isEqualTo(network.switches());
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void namesTheAuthorityRelativeToTheClientFile() throws IOException {
        Path clientFile = createDeployment(HostList.createLoopback(17_000)).getClientFile();

        Path caFile = Path.of(JsonFiles.read(clientFile, ClientConfig.class).caFile());

        assertThat(caFile).isRelative();
        assertThat(clientFile.resolveSibling(caFile)).isRegularFile();
    }

    @Test
    void givesNoProcessTheInteriorOfAnotherGroupOrTheAdminToken() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        String token =
                JsonFiles.read(deployment.getClientFile(), ClientConfig.class).token();

        for (String process : List.of("controller-parent-1", "controller-carrier-1", "gateway-1")) {
            for (Path file : listFiles(deployment.getProcess(process).path())) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .doesNotContain("north-a", "ring-1", token);
            }
        }
        assertThat(deployment.getProcess("controller-north-1").readDomainInventory())
                .isEqualTo(split.domains().get(0));
    }

    @Test
    void connectsEachGroupToTheOneAboveItAndHidesARegionsLinks() throws IOException {
        Hierarchy hierarchy = new Hierarchy(Map.of("north", "west", "carrier", "west"));
        Deployment deployment = Deployment.create(
                root.resolve("utility"),
                hierarchy,
                split.parent(),
                split.domains(),
                2,
                HostList.createLoopback(17_000));

        ControllerConfig region = deployment.getProcess("controller-west-1").readConfig(ControllerConfig.class);
        ControllerConfig domain = deployment.getProcess("controller-north-1").readConfig(ControllerConfig.class);
        assertThat(region.parentGroup()).isEqualTo("parent");
        assertThat(domain.parentGroup()).isEqualTo("west");
        assertThat(domain.parents()).contains(region.getListenAddress(Service.CHILDREN));
        assertThat(deployment
                        .getProcess("controller-west-1")
                        .readParentInventory()
                        .getBoundaryLinksList())
                .hasSize(1);
        assertThat(deployment
                        .getProcess("controller-parent-1")
                        .readParentInventory()
                        .getBoundaryLinksList())
                .isEmpty();
    }

    @Test
    void spreadsEachGroupOverItsHosts() throws IOException {
        Deployment deployment =
                createDeployment(readHosts("\uFEFF# sites\r\nh1\r\nh2\r\n\r\nh3\r\nedge carrier, gateway-2\r\n"));

        Map<String, List<Address>> addresses = deployment.readListenAddresses();
        assertThat(ProcessNames.getReplicaNames("north"))
                .map(name -> addresses.getOrDefault(name, List.of()).get(0).host())
                .containsExactlyInAnyOrder("h1", "h2", "h3");
        assertThat(List.of("controller-carrier-1", "controller-carrier-3", "gateway-2"))
                .map(name -> addresses.getOrDefault(name, List.of()).get(0).host())
                .containsOnly("edge");
    }

    @Test
    void writesNothingIfAProcessHasNoHost() {
        assertThatThrownBy(() -> createDeployment(readHosts("h1 parent gateway north\n")))
                .hasMessage("the host list has no host for controller-carrier-1");
        assertThat(root.resolve("utility")).doesNotExist();
    }

    @Test
    void refusesToOverwriteADeployment() throws IOException {
        createDeployment(HostList.createLoopback(17_000));

        assertThatThrownBy(() -> createDeployment(HostList.createLoopback(17_000)))
                .hasMessageContaining("already holds");
    }

    @Test
    void namesTheFieldAndValueOfABadAddress() throws IOException {
        ProcessDirectory replica =
                createDeployment(HostList.createLoopback(17_000)).getProcess("controller-north-1");
        String address = replica.readConfig(ControllerConfig.class)
                .getListenAddress(Service.OPENFLOW)
                .toString();
        Files.writeString(
                replica.getConfigFile(),
                Files.readString(replica.getConfigFile()).replace(address, "6653"));

        assertThatThrownBy(() -> replica.readConfig(ControllerConfig.class))
                .hasMessageEndingWith("$.listen.openflow: address '6653' is not host:port");
    }

    @Test
    void deploysAnExternalDomainFromItsBoundaryAndSigningRequests() throws IOException {
        Deployment utility = Deployment.create(
                root.resolve("utility"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                split.domains().subList(0, 1),
                1,
                HostList.createLoopback(17_000));
        String carrierView = TestNetworks.TWO_DOMAINS
                .replaceAll(".*\"(pmu|ring-.)\".*\n", "")
                .replace("\"switches\": [", "\"switches\": [{\"id\": \"core\", \"domain\": \"carrier\"},");
        Deployment carrier = Deployment.createExternal(
                root.resolve("carrier"),
                JsonFiles.read(utility.getBoundaryFile("carrier"), DomainBoundary.class),
                TestNetworks.split(root, carrierView).domains(),
                HostList.createLoopback(18_000));
        List<Path> requests = listFiles(carrier.root().resolve("requests"));

        new Certificates(utility).sign("carrier", requests, root.resolve("signed"));
        new Certificates(carrier).install(root.resolve("signed"));

        ProcessDirectory replica = carrier.getProcess("controller-carrier-2");
        try (Credentials credentials = replica.loadCredentials()) {
            assertThat(credentials.getIdentity())
                    .isEqualTo(new Identity(Role.CONTROLLER, "carrier", "controller-carrier-2"));
        }
        assertThat(isAcceptedBySwitches(carrier, "carrier", "controller-carrier-2"))
                .isTrue();
        assertThat(replica.readDomainInventory().getSwitchesCount()).isEqualTo(2);
        assertThat(replica.readDomainInventory().getEndpoints(0).getNumber()).isEqualTo(1);
        assertThat(utility.listProcessNames()).noneMatch(name -> name.contains("carrier"));

        assertThat(Contracts.listUncoveredChildren(
                        utility.getProcess("controller-parent-1").readParentInventory()))
                .containsExactly("carrier");
        assertThat(utility.importContract("carrier", carrier.root().resolve("requests")))
                .isTrue();
        assertThat(utility.importContract("carrier", carrier.root().resolve("requests")))
                .isFalse();
        assertThat(utility.replaceExternalContracts(split.parent(), "carrier"::equals)
                        .getDomains(1)
                        .getContract())
                .isEqualTo(Contracts.computeDomainContract(replica.readDomainInventory()));
    }

    @Test
    void rotationInAnExternalDomainLeavesOnlyOutstandingRequests() throws IOException {
        Deployment utility = createUtilityWithoutDomains();
        Deployment north = createExternalNorth(utility);
        Path requests = north.root().resolve("requests");
        Certificates certificates = new Certificates(north);

        Path first = certificates.rotate("controller-north-1");
        Path second = certificates.rotate("controller-north-2");

        assertThat(listFiles(requests))
                .filteredOn(file -> file.toString().endsWith(".csr"))
                .containsExactlyInAnyOrder(first, second);
    }

    @Test
    void replacementOnAnotherHostUpdatesTheBoundaryFiles() throws IOException {
        Deployment utility = createUtilityWithoutDomains();

        var changes = new ProcessReplacement(utility).replaceProcess("controller-parent-1", "127.0.0.2", null, false);

        assertThat(changes.externalDomains()).containsExactly("carrier", "north");
        assertThat(Files.readString(utility.getBoundaryFile("carrier"))).contains("127.0.0.2");
    }

    @Test
    void externalDomainTakesMovedParentAddressesAndKeepsEditedOnes() throws IOException {
        Deployment utility = createUtilityWithoutDomains();
        Deployment north = createExternalNorth(utility);
        ProcessDirectory replica = north.getProcess("controller-north-1");
        String edited =
                replica.readConfig(ControllerConfig.class).parents().get(1).toString();
        Files.writeString(
                replica.getConfigFile(),
                Files.readString(replica.getConfigFile()).replace(edited, "nat:1"));
        new ProcessReplacement(utility).replaceProcess("controller-parent-1", "127.0.0.2", null, false);
        var update =
                new ParentAddressUpdate(north, JsonFiles.read(utility.getBoundaryFile("north"), DomainBoundary.class));
        assertThat(update.planConfigs()).hasSize(3);

        update.writeConfigs();

        assertThat(replica.readConfig(ControllerConfig.class).parents())
                .map(address -> address.host())
                .containsExactly("127.0.0.2", "nat", "127.0.0.1", "127.0.0.1");
        assertThat(update.planConfigs()).isEmpty();
    }

    @Test
    void replacementInAnExternalDomainWritesASigningRequest() throws IOException {
        Deployment utility = createUtilityWithoutDomains();
        Deployment north = createExternalNorth(utility);
        String name = "controller-north-1";

        var changes = new ProcessReplacement(north).replaceProcess(name, "spare", null, false);
        new Certificates(utility).revoke(name);
        new Certificates(utility).sign("north", List.of(north.getRequestFile(name)), root.resolve("replaced"));
        new Certificates(north).install(root.resolve("replaced"));

        assertThat(changes.processes()).contains("controller-north-2", "switches-north");
        assertThat(new Certificates(north).isRevoked(name)).isFalse();
        assertThat(isAcceptedBySwitches(north, "north", name)).isTrue();
    }

    @Test
    void installSkipsEarlierCertificatesInTheSignedDirectory() throws IOException {
        Deployment utility = createUtilityWithoutDomains();
        Certificates certificates = new Certificates(createExternalNorth(utility));
        Path signed = root.resolve("signed");
        List<Path> requests = List.of(certificates.rotate("controller-north-1"));
        certificates.rotate("controller-north-2");
        new Certificates(utility).sign("north", requests, signed);

        assertThat(certificates.install(signed)).containsExactly("controller-north-1");

        assertThatThrownBy(() -> certificates.install(signed)).hasMessageContaining("answers no outstanding");
        utility.openAuthority()
                .issueCredentials(
                        certificates.readIdentity("controller-north-1"),
                        List.of(),
                        new Deployment(signed).getProcess("controller-north-1").getCredentialsDirectory());
        assertThatThrownBy(() -> certificates.install(signed))
                .hasMessageContaining("controller-north-1 has no outstanding");
    }

    private Deployment createExternalNorth(Deployment utility) throws IOException {
        DomainBoundary boundary = JsonFiles.read(utility.getBoundaryFile("north"), DomainBoundary.class);
        Deployment north = Deployment.createExternal(
                root.resolve("north"), boundary, split.domains(), HostList.createLoopback(18_000));
        new Certificates(utility).sign("north", listFiles(north.root().resolve("requests")), root.resolve("signed"));
        new Certificates(north).install(root.resolve("signed"));
        return north;
    }

    private Deployment createUtilityWithoutDomains() throws IOException {
        return Deployment.create(
                root.resolve("utility"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                List.of(),
                1,
                HostList.createLoopback(17_000));
    }

    @Test
    void refusesToSignForAnotherDomain() throws IOException {
        Deployment utility = Deployment.create(
                root.resolve("utility"),
                Hierarchy.TWO_TIERS,
                split.parent(),
                List.of(),
                1,
                HostList.createLoopback(17_000));
        DomainBoundary boundary = JsonFiles.read(utility.getBoundaryFile("north"), DomainBoundary.class);
        Deployment north = Deployment.createExternal(
                root.resolve("north"), boundary, split.domains(), HostList.createLoopback(18_000));
        List<Path> requests = List.of(north.getRequestFile("controller-north-1"));

        assertThatThrownBy(() -> new Certificates(utility).sign("carrier", requests, root.resolve("signed")))
                .hasMessageContaining("no process of carrier");
        assertThat(root.resolve("signed")).doesNotExist();
    }

    @Test
    void revokesOnlyTheCertificatesThatARotationReplaced() throws IOException {
        Certificates certificates = new Certificates(createDeployment(HostList.createLoopback(17_000)));
        var hosts = certificates.readCertificate("gateway-1").getExtensionValue("2.5.29.17");

        certificates.rotate("gateway-1");

        assertThat(certificates.revokeSuperseded()).map(Identity::name).containsExactly("gateway-1");
        assertThat(certificates.revoke("gateway-1")).hasSize(1);
        assertThat(certificates.readCertificate("gateway-1").getExtensionValue("2.5.29.17"))
                .isEqualTo(hosts);
    }

    @Test
    void switchesAcceptOnlyTheValidReplicasOfTheirDomain() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        Certificates certificates = new Certificates(deployment);

        certificates.revoke("controller-north-1");
        certificates.rotate("controller-north-2");
        certificates.rotate("switches-north");

        assertThat(isAcceptedBySwitches(deployment, "north", "controller-north-1"))
                .isFalse();
        assertThat(isAcceptedBySwitches(deployment, "north", "controller-north-2"))
                .isTrue();
        assertThat(isAcceptedBySwitches(deployment, "north", "controller-north-3"))
                .isTrue();
        assertThat(isAcceptedBySwitches(deployment, "north", "controller-carrier-1"))
                .isFalse();
        assertThat(isAcceptedBySwitches(deployment, "north", "controller-parent-1"))
                .isFalse();
        assertThat(isAcceptedBySwitches(deployment, "north", "switches-north")).isFalse();
    }

    @Test
    void revokingSupersededCertificatesShutsTheirKeysOutOfTheSwitches() throws Exception {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));
        Certificates certificates = new Certificates(deployment);
        ProcessDirectory replica = deployment.getProcess("controller-north-1");
        ProcessDirectory switches = deployment.getProcess("switches-north");
        try (Credentials previousReplica = replica.loadCredentials();
                Credentials previousSwitches = switches.loadCredentials()) {
            // A closed instance does not reload its files.
            List.of(previousReplica, previousSwitches).forEach(Credentials::close);
            certificates.rotate("controller-north-1");
            certificates.rotate("switches-north");
            Path keyFile = switches.getCredentialsDirectory().resolve(PemFiles.KEY);
            String key = Files.readString(keyFile);

            certificates.revokeSuperseded();

            assertThatThrownBy(() -> getOpenFlowChain(previousReplica)[0].verify(PemFiles.readCertificate(
                                    switches.getCredentialsDirectory().resolve(PemFiles.AUTHORITY))
                            .getPublicKey()))
                    .isInstanceOf(GeneralSecurityException.class);
            try (Credentials newReplica = replica.loadCredentials();
                    Credentials newSwitches = switches.loadCredentials()) {
                for (Credentials trusting : List.of(previousSwitches, newSwitches)) {
                    trusting.createTrustManager(peer -> true).checkServerTrusted(getOpenFlowChain(newReplica), "EC");
                }
            }
            assertThat(Files.readString(keyFile)).isNotEqualTo(key).isEqualToIgnoringNewLines(key);
        }
    }

    @Test
    void movesAReplacedReplicaInEveryConfiguration() throws IOException {
        Deployment deployment = createDeployment(HostList.createLoopback(17_000));

        List<String> changed = new ProcessReplacement(deployment)
                .replaceProcess("controller-north-2", "spare", null, false)
                .processes();

        assertThat(changed)
                .containsExactly(
                        "admin-north",
                        "controller-north-1",
                        "controller-north-2",
                        "controller-north-3",
                        "gateway-1",
                        "gateway-2",
                        "switches-north");
        assertThat(deployment
                        .getProcess("controller-north-1")
                        .readConfig(ControllerConfig.class)
                        .replicas())
                .containsEntry(
                        "controller-north-2",
                        deployment
                                .getProcess("controller-north-2")
                                .readConfig(ControllerConfig.class)
                                .getListenAddress(Service.RAFT))
                .anySatisfy((name, address) -> assertThat(address.host()).isEqualTo("spare"));
    }

    private Deployment createDeployment(HostList hosts) throws IOException {
        return Deployment.create(
                root.resolve("utility"), Hierarchy.TWO_TIERS, split.parent(), split.domains(), 2, hosts);
    }

    /** Checks only the chain, as a stock switch does. */
    private static boolean isAcceptedBySwitches(Deployment deployment, String domain, String process)
            throws IOException {
        Path switchDirectory =
                deployment.getProcess(ProcessNames.getSwitchesName(domain)).getCredentialsDirectory();
        try (Credentials credentials = deployment.getProcess(process).loadCredentials()) {
            getOpenFlowChain(credentials)[0].verify(
                    PemFiles.readCertificate(switchDirectory.resolve(PemFiles.AUTHORITY))
                            .getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static X509Certificate[] getOpenFlowChain(Credentials credentials) {
        var keys = credentials.createOpenFlowKeyManager();
        return keys.getCertificateChain(keys.getServerAliases("EC", new Principal[0])[0]);
    }

    private HostList readHosts(String content) throws IOException {
        return HostList.read(Files.writeString(root.resolve("hosts.txt"), content), 17_000);
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}
