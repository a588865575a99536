package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Flow;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.io.JsonFiles;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the upgrade steps of the changelog on what each release left, while packets flow. */
final class UpgradeIT {
    @ParameterizedTest(name = "version={0} restoresBackups={1}")
    @CsvSource({
        "0.2.0, false",
        "0.2.0, true",
        "0.3.0, false",
        "0.3.0, true",
        "0.4.0, false",
        "0.4.0, true",
        "0.5.0, false",
        "0.5.0, true"
    })
    void keepsEveryFlowAndPacket(
            String version, boolean restoresBackups, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws IOException, InterruptedException {
        PreviousRelease release = PreviousRelease.extractArchive(version, root.resolve("release"));
        Workload workload = WorkloadFiles.read(release.directory());
        List<FlowSpec> installedFlows = workload.flows().stream()
                .filter(flow -> !flow.getId().equals("refused"))
                .toList();
        List<String> installedIds = installedFlows.stream().map(FlowSpec::getId).toList();
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            Path directory = servers.deployment.root();
            release.createDeployment(servers.deployment, ports.allocatePort());
            if (restoresBackups) {
                restoreBackups(release, servers);
            }
            try (EmulatedNetwork switches = servers.startSwitches(workload.network());
                    BulkheadClient client =
                            new BulkheadClient(ClientConfig.readFile(servers.deployment.getClientFile()), TIMEOUT)) {
                switches.putFlows(installedFlows);
                release.installRules(servers.deployment);
                switches.startTraffic(Set.copyOf(installedIds));
                long timeZeroNs = LabClock.getTimeNs();

                servers.start(servers.listServers());
                servers.waitUntilReady(servers.listServers());
                if (restoresBackups) {
                    resumeAdminToken(servers);
                }
                if (release.isOldest()) {
                    assertTransitNeedsContracts(client, installedFlows.get(0));
                    assertThat(runCommand("upgrade", "--directory", directory))
                            .contains(
                                    "Group parent has its contracts",
                                    "Domain carrier has a new OpenFlow authority",
                                    "now expire");
                } else {
                    installCopy(client, installedFlows.get(0), 6_000);
                    if (release.precedesReservableRates()) {
                        assertThat(
                                        restoresBackups
                                                ? runCommand("upgrade", "--directory", directory)
                                                : upgradeFullLinks(client, directory))
                                .contains("reserve 60%", "now expire");
                    } else {
                        assertThat(runCommand("upgrade", "--directory", directory))
                                .contains("Group parent has its contracts");
                    }
                    assertSameRecords(client, release, restoresBackups);
                }
                assertThat(runCommand("upgrade", "--directory", directory)).isEmpty();
                assertThat(runCommand(
                                "network", "apply", servers.deployment.getNetworkFile(), "--directory", directory))
                        .contains("No changes.");
                assertThat(runCommand("certificate", "rotate-openflow-authority", "--directory", directory))
                        .contains("Domain carrier has a new OpenFlow authority");
                installCopy(client, installedFlows.get(0), 6_001);

                assertSameFlows(client, release);
                switches.stopTraffic();
                switches.collectRecordings(LabClock.getTimeNs());
                switches.writeEvidence(timeZeroNs, LabClock.getTimeNs(), root);
            }
        }
        assertThat(JsonFiles.readLines(root.resolve("packets.jsonl"), packet -> packet.getString("outcome")))
                .containsOnly("delivered");
        List<String> expectedDirections = new ArrayList<>(installedIds);
        installedFlows.stream()
                .filter(FlowSpec::getBidirectional)
                .forEach(flow -> expectedDirections.add(flow.getId() + " reverse"));
        assertThat(listDistinctRoutings(root.resolve("paths.jsonl")))
                .map(routing -> routing.get("id").asText() + (routing.has("reverse") ? " reverse" : ""))
                .containsExactlyInAnyOrderElementsOf(expectedDirections);
    }

    /** An entry that moves to another priority exists twice for a moment, which the trace shows as a standby equal to the active path. */
    private static Set<JsonNode> listDistinctRoutings(Path traceFile) throws IOException {
        Set<JsonNode> routings = new HashSet<>();
        for (String line : Files.readAllLines(traceFile)) {
            ObjectNode routing = new JsonMapper().readValue(line, ObjectNode.class);
            routing.remove("t_us");
            if (routing.get("standby").equals(routing.get("active"))) {
                routing.putNull("standby");
            }
            routings.add(routing);
        }
        return routings;
    }

    /** Reserves 70% of some links, so that the operator must choose. Returns the output of the upgrade. */
    private static String upgradeFullLinks(BulkheadClient client, Path directory) throws IOException {
        FlowSpec wide = client.getFlow("bulk", Duration.ZERO).spec().toBuilder()
                .setBandwidthKbps(700_000)
                .build();
        installCopy(client, wide, 6_002);
        Flow installed = client.getFlow("copy-6002", Duration.ZERO);
        waitUntil("the links have alarms", () -> listAlarms(client).contains("run 'bulkhead upgrade'"));

        TestDeployment.Result unchosen = TestDeployment.tryCommand("upgrade", "--directory", directory);
        assertThat(unchosen.exitCode()).isOne();
        assertThat(unchosen.output())
                .containsPattern(
                        "link \\S+: 70\\d\\S* Mbit/s reserved; its limit would fall from 1000 to 600, so it would admit no flow")
                .contains("nothing was changed");
        String output = runCommand("upgrade", "--directory", directory, "--reservable-percent", 60);

        waitUntil("the alarms name the limit", () -> listAlarms(client).contains("above its reservable 600000 kbit/s"));
        assertThat(client.getFlow("copy-6002", Duration.ZERO).paths()).isEqualTo(installed.paths());
        client.deleteFlow("copy-6002");
        waitUntil("the alarms end", () -> !listAlarms(client).contains("overcommitted"));
        return output;
    }

    private static String listAlarms(BulkheadClient client) throws IOException {
        return client.getJson("/v1/alarms", Map.of()).toString();
    }

    private static void restoreBackups(PreviousRelease release, TestDeployment servers) throws IOException {
        for (String group : List.of("parent", "west", "carrier", "east")) {
            List<String> replicas = ProcessNames.getReplicaNames(group);
            for (String replica : replicas) {
                Directories.deleteTree(servers.deployment.getProcess(replica).getDataDirectory());
            }
            for (String replica : group.equals("parent") ? replicas : replicas.subList(0, 1)) {
                // The archive has no keys, so the deployment was initialized again.
                runCommand(
                        "restore",
                        servers.deployment.getProcess(replica).path(),
                        release.getBackupFile(group),
                        "--other-deployment=" + !release.precedesReservableRates(),
                        "--skip-number-check=" + !release.precedesReservableRates());
            }
        }
    }

    /** No gateway vouches for the archive's backup, so the restore has suspended the token of config.json. */
    private static void resumeAdminToken(TestDeployment servers) throws IOException {
        List<String> gateways =
                servers.listServers().stream().filter(ProcessNames::isGateway).toList();
        List<Object> command = new ArrayList<>(List.of("token", "add"));
        gateways.forEach(name -> command.add(servers.deployment.getProcess(name).path()));
        String secret = Iterables.getLast(runCommand(command.toArray()).lines().toList());
        servers.stop(gateways);
        servers.start(gateways);
        servers.waitUntilReady(gateways);
        ClientConfig config = ClientConfig.readFile(servers.deployment.getClientFile());
        try (BulkheadClient client =
                new BulkheadClient(new ClientConfig(config.urls(), secret, config.caFile()), TIMEOUT)) {
            client.sendJson("DELETE", "/v1/tokens/admin/suspension", null);
        }
    }

    private static void installCopy(BulkheadClient client, FlowSpec original, int port) throws IOException {
        FlowSpec copy = original.toBuilder().setId("copy-" + port).setPort(port).build();
        client.putFlow(copy);
        waitUntil(
                copy.getId() + " is installed",
                () -> client.getFlow(copy.getId(), Duration.ZERO).state() == FlowState.INSTALLED);
    }

    private static void assertTransitNeedsContracts(BulkheadClient client, FlowSpec original) throws IOException {
        client.putFlow(original.toBuilder().setId("early").setPort(6_000).build());
        waitUntil(
                "the flow is refused",
                () -> client.getFlow("early", Duration.ZERO).state() == FlowState.REFUSED);
        assertThat(client.getJson("/v1/alarms", Map.of()).findValuesAsText("kind"))
                .contains("contract_missing");
    }

    private static void assertSameRecords(BulkheadClient client, PreviousRelease release, boolean isRestored)
            throws IOException {
        JsonNode expected = new JsonMapper()
                .readTree(release.directory().resolve("audit.json").toFile());
        List<Long> sequences = client.getJson("/v1/audit", Map.of()).findValues("sequence").stream()
                .map(JsonNode::asLong)
                .toList();
        assertThat(expected.findValues("sequence"))
                .isNotEmpty()
                .allMatch(sequence -> sequences.contains(sequence.asLong()));
        assertThat(client.getJson("/v1/tokens", Map.of()).findParents("state"))
                .filteredOn(token -> !token.get("name").asText().startsWith("admin-"))
                .map(token -> token.get("state").asText())
                .as("the states of admin, kept and leaked")
                .containsExactly("active", isRestored ? "suspended" : "active", "revoked");
    }

    private static void assertSameFlows(BulkheadClient client, PreviousRelease release) throws IOException {
        JsonNode listing = new JsonMapper().readTree(release.getListingFile().toFile());
        for (JsonNode expected : release.isOldest() ? listing : listing.required("flows")) {
            String path = "/v1/flows/" + expected.path("id").asText();
            for (String field : List.of("revision", "spec", "state", "forwarding", "paths")) {
                waitUntil(
                        path + " has " + field + " " + expected.path(field),
                        () -> client.getJson(path, Map.of()).path(field).equals(expected.path(field)));
            }
        }
    }
}
