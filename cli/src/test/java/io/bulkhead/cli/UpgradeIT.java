package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the upgrade steps of the changelog on what version 0.2.0 left, while packets flow. */
final class UpgradeIT {
    @ParameterizedTest(name = "restoresBackups={0}")
    @ValueSource(booleans = {false, true})
    void keepsEveryFlowAndPacket(boolean restoresBackups, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws IOException, InterruptedException {
        PreviousRelease release = PreviousRelease.extractArchive(root.resolve("release"));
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
                installCopy(client, installedFlows.get(0), 6_000);
                assertThat(runCommand("upgrade", "--directory", directory))
                        .contains("Group parent has its contracts", "Domain carrier has a new OpenFlow authority");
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
        assertThat(JsonFiles.readLines(
                        root.resolve("paths.jsonl"),
                        path -> path.getString("id") + (path.has("reverse") ? " reverse" : "")))
                .containsExactlyInAnyOrderElementsOf(expectedDirections);
    }

    private static void restoreBackups(PreviousRelease release, TestDeployment servers) throws IOException {
        for (String group : List.of("parent", "west", "carrier", "east")) {
            List<String> replicas = ProcessNames.getReplicaNames(group);
            for (String replica : replicas) {
                Directories.deleteTree(servers.deployment.getProcess(replica).getDataDirectory());
            }
            for (String replica : group.equals("parent") ? replicas : replicas.subList(0, 1)) {
                runCommand("restore", servers.deployment.getProcess(replica).path(), release.getBackupFile(group));
            }
        }
    }

    private static void installCopy(BulkheadClient client, FlowSpec original, int port) throws IOException {
        FlowSpec copy = original.toBuilder().setId("copy-" + port).setPort(port).build();
        client.putFlow(copy);
        waitUntil(
                copy.getId() + " is installed",
                () -> client.getFlow(copy.getId(), Duration.ZERO).state() == FlowState.INSTALLED);
    }

    private static void assertSameFlows(BulkheadClient client, PreviousRelease release) throws IOException {
        for (JsonNode expected :
                new JsonMapper().readTree(release.getListingFile().toFile())) {
            String path = "/v1/flows/" + expected.path("id").asText();
            for (String field : List.of("revision", "spec", "state", "forwarding", "paths")) {
                waitUntil(
                        path + " has " + field + " " + expected.path(field),
                        () -> client.getJson(path, Map.of()).path(field).equals(expected.path(field)));
            }
        }
    }
}
