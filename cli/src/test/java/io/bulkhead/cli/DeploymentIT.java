package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Flow;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.io.JsonFiles;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.Credentials;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Takes one deployment of real processes through its maintenance procedures, while packets flow. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DeploymentIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final List<String> PARENTS = ProcessNames.getReplicaNames("parent");
    private static final FlowSpec PHASORS = createFlow("phasors", "pdc", 4713).toBuilder()
            .addDiversity(Diversity.NODE)
            .build();

    /** What the switches have and the first inventory lacks: the cables exist before the operator declares them. */
    private static final String EXTRA_SWITCH = "{\"id\": \"east-3\", \"domain\": \"east\", \"datapath_id\": 7},";

    private static final String EXTRA_LINKS = """
            {"id": "spur", "a": "east-2", "a_port": 5, "b": "east-3", "b_port": 1, "latency_us": 50, "capacity_mbps": 100},
            {"id": "tie", "a": "west-1", "a_port": 5, "b": "east-3", "b_port": 2, "latency_us": 900, "capacity_mbps": 100},""";
    private static final String EXTRA_ENDPOINT =
            "{\"id\": \"rtu\", \"switch\": \"east-3\", \"port\": 9, \"ip\": \"10.99.0.3\"},";

    private final PortAllocator ports = new PortAllocator();

    private Path root;
    private Path directory;
    private Path extendedNetwork;
    private TestDeployment servers;
    private EmulatedNetwork switches;
    private BulkheadClient client;
    private long timeZeroNs;
    private int nextFlowPort = 5_000;

    @BeforeAll
    void deployTwoDomainsAndAddTheThird(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws IOException, InterruptedException {
        this.root = root;
        servers = new TestDeployment(root);
        directory = servers.deployment.root();
        String example = Files.readString(EXAMPLE);
        extendedNetwork = Files.writeString(
                root.resolve("extended.json"),
                example.replace("\"switches\": [", "\"switches\": [" + EXTRA_SWITCH)
                        .replace("\"links\": [", "\"links\": [" + EXTRA_LINKS)
                        .replace("\"endpoints\": [", "\"endpoints\": [" + EXTRA_ENDPOINT));
        Path withoutCarrier = Files.writeString(
                root.resolve("two-domains.json"),
                example.replaceAll(".*carrier.*\n", "").replaceAll(",(\\s*])", "$1"));
        int firstPort = ports.allocatePort();

        runCommand("init", withoutCarrier, "--directory", directory, "--first-port", firstPort);
        servers.start(servers.listServers());
        servers.waitUntilReady(servers.listServers());
        assertThat(runCommand(
                        "network", "apply", EXAMPLE, "--directory", directory, "--first-port", firstPort, "--yes"))
                .contains("parent: add domain carrier", "west: add boundary link lease-w1");
        servers.start(ProcessNames.getReplicaNames("carrier"));

        switches = servers.startSwitches(NetworkFile.read(extendedNetwork));
        client = new BulkheadClient(ClientConfig.readFile(servers.deployment.getClientFile()), TIMEOUT);
        switches.putFlows(List.of(PHASORS));
        installFlow(PHASORS);
        switches.startTraffic(Set.of(PHASORS.getId()));
        timeZeroNs = LabClock.getTimeNs();
    }

    @AfterAll
    void stopProcesses() throws IOException {
        servers.close();
        ports.close();

        client.close();
        switches.close();
    }

    @Test
    @Order(1)
    void addsElementsAndRemovesThemOnlyOnceNoFlowUsesThem() throws IOException {
        assertThat(runCommand("network", "apply", extendedNetwork, "--directory", directory))
                .contains("east: add switch east-3", "parent: add endpoint rtu", "Nothing was changed");
        runCommand("network", "apply", extendedNetwork, "--directory", directory, "--yes");
        waitUntil("the new link is up", () -> client.getStatus().boundaryLinks().up() == 5);
        for (String replica : ProcessNames.getReplicaNames("east")) {
            waitUntil(
                    replica + " has accepted the new switch",
                    () -> servers.readMonitoring(replica, "/metrics")
                            .contains("bulkhead_connections{peer=\"switch\"} 3.0"));
            servers.stop(List.of(replica));
            servers.start(List.of(replica));
            servers.waitUntilReady(List.of(replica));
            waitUntil(
                    replica + " has accepted it after a restart",
                    () -> servers.readMonitoring(replica, "/metrics")
                            .contains("bulkhead_connections{peer=\"switch\"} 3.0"));
            try (Credentials credentials = servers.deployment
                    .getProcess(ProcessNames.getSwitchesName("east"))
                    .loadCredentials()) {
                assertThat(servers.readMonitoring(replica, "/metrics"))
                        .contains("bulkhead_switch_certificate_expiry_timestamp_seconds "
                                + (double) credentials.getExpiryTime().getEpochSecond());
            }
        }
        assertThat(installFlow(createFlow("control", "rtu", 20_000))
                        .paths()
                        .get(0)
                        .boundaryLinks())
                .containsExactly("tie");

        TestDeployment.Result refused = tryCommand("network", "apply", EXAMPLE, "--directory", directory, "--yes");
        assertThat(refused.exitCode()).isOne();
        assertThat(refused.output())
                .contains("flows still use the elements of: remove boundary link tie; remove endpoint rtu");

        client.deleteFlow("control");
        waitUntil(
                "the removal is accepted",
                () -> tryCommand("network", "apply", EXAMPLE, "--directory", directory)
                                .exitCode()
                        == 0);
        runCommand("network", "apply", EXAMPLE, "--directory", directory, "--yes");
        assertThat(runCommand("network", "apply", EXAMPLE, "--directory", directory))
                .contains("No changes");
        installAnotherFlow();
    }

    @Test
    @Order(2)
    void rotatesEveryCertificateAndRevokesTheOldOnes() throws IOException {
        String expiry = readExpiryMetrics();

        runCommand("certificate", "rotate", "--directory", directory);
        waitUntil(
                "every replica has its new certificate",
                () -> readExpiryMetrics().lines().noneMatch(expiry::contains));
        runCommand("certificate", "revoke-superseded", "--directory", directory);

        installAnotherFlow();
    }

    @Test
    @Order(3)
    void restartsEveryProcessInTurnUnderLoad() throws IOException {
        for (String name : servers.listServers()) {
            servers.stop(List.of(name));
            servers.start(List.of(name));
            installAnotherFlow();
            servers.waitUntilReady(List.of(name));
        }
    }

    @Test
    @Order(4)
    void replacesAReplicaAndRestoresTheParentFromABackup() throws IOException {
        String lost = PARENTS.get(1);
        servers.stop(List.of(lost));
        Directories.deleteTree(servers.deployment.getProcess(lost).getDataDirectory());
        runCommand("replica", "replace", lost, "--directory", directory);
        servers.start(List.of(lost));
        servers.waitUntilReady(PARENTS);
        Flow saved = installAnotherFlow();

        String secret = client.sendJson("POST", "/v1/tokens", Map.of("name", "leaked", "role", "admin"))
                .path("secret")
                .asText();
        runCommand("backup", servers.deployment.getProcess(findLeader()).path(), root.resolve("parent.backup"));
        client.sendJson("DELETE", "/v1/tokens/leaked", null);
        List<String> gateways =
                servers.listServers().stream().filter(ProcessNames::isGateway).toList();
        servers.stop(gateways);
        servers.stop(PARENTS);
        for (String name : PARENTS) {
            Directories.deleteTree(servers.deployment.getProcess(name).getDataDirectory());
            runCommand("restore", servers.deployment.getProcess(name).path(), root.resolve("parent.backup"));
        }

        servers.start(PARENTS);
        servers.start(gateways);

        installAnotherFlow();
        assertThat(client.getFlow(saved.id(), Duration.ZERO).revision()).isEqualTo(saved.revision());
        ClientConfig config = ClientConfig.readFile(servers.deployment.getClientFile());
        try (BulkheadClient revoked =
                new BulkheadClient(new ClientConfig(config.urls(), secret, config.caFile()), TIMEOUT)) {
            assertThatThrownBy(revoked::getStatus).hasMessageContaining("the token is revoked");
        }
        assertThat(client.getJson("/v1/audit", Map.of()).toString())
                .containsSubsequence("token.revoke", "backup.restore", "token.create");
        runCommand("backup", servers.deployment.getProcess("controller-west-1").path(), root.resolve("west.backup"));
        for (String backup : List.of("parent.backup", "west.backup")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(backup))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    @Order(5)
    void disconnectsARevokedDomain() throws IOException {
        runCommand("certificate", "revoke", "carrier", "--directory", directory);

        waitUntil(
                "the domain is unreachable", () -> client.getStatus().domains().unreachable() == 1);
        for (String parent : PARENTS) {
            waitUntil(
                    parent + " has only the other domains' connections",
                    () -> servers.readMonitoring(parent, "/metrics")
                            .contains("bulkhead_connections{peer=\"domain\"} 6.0"));
        }
    }

    @Test
    @Order(6)
    void losesNoPacketAndMovesNoPathThroughout() throws IOException {
        switches.stopTraffic();
        switches.collectRecordings(LabClock.getTimeNs());
        switches.writeEvidence(timeZeroNs, LabClock.getTimeNs(), root);

        assertThat(JsonFiles.readLines(root.resolve("packets.jsonl"), packet -> packet.getString("outcome")))
                .containsOnly("delivered");
        assertThat(JsonFiles.readLines(root.resolve("paths.jsonl"), path -> path.getString("id")))
                .containsExactly("phasors");
    }

    private String findLeader() throws IOException {
        for (String name : PARENTS) {
            if (servers.readStatus(name).leader()) {
                return name;
            }
        }
        throw new IOException("none of " + PARENTS + " leads");
    }

    private String readExpiryMetrics() throws IOException {
        StringBuilder metrics = new StringBuilder();
        for (String name :
                servers.listServers().stream().filter(ProcessNames::isReplica).toList()) {
            metrics.append(servers.readMonitoring(name, "/metrics")
                    .lines()
                    .filter(line -> line.startsWith("bulkhead_certificate_expiry"))
                    .collect(Collectors.joining("\n", "", "\n")));
        }
        return metrics.toString();
    }

    private Flow installAnotherFlow() throws IOException {
        int port = nextFlowPort++;
        return installFlow(createFlow("load-" + port, "pdc", port));
    }

    private Flow installFlow(FlowSpec spec) throws IOException {
        client.putFlow(spec);
        waitUntil(
                spec.getId() + " is installed",
                () -> client.getFlow(spec.getId(), Duration.ZERO).state() == FlowState.INSTALLED);
        return client.getFlow(spec.getId(), Duration.ZERO);
    }

    private static FlowSpec createFlow(String id, String destination, int port) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource("pmu")
                .setDestination(destination)
                .setPort(port)
                .setBandwidthKbps(256)
                .setMaxLatencyUs(20_000)
                .build();
    }
}
