package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.Orphan;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.RefusalReason;
import io.bulkhead.model.io.JsonFiles;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore of the parent interrupts no later flow. An operator then keeps some, and discards another. */
final class OrphanIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final List<String> PARENTS = ProcessNames.getReplicaNames("parent");
    private static final FlowSpec MODIFIED = createFlow("modified", 5_001);
    private static final FlowSpec KEPT = createFlow("kept", 5_002);
    private static final FlowSpec DISCARDED = createFlow("discarded", 5_003);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLaterFlowsUntilAnOperatorDecides(boolean hasRegions, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws IOException, InterruptedException {
        String example = Files.readString(EXAMPLE);
        Path network = Files.writeString(
                root.resolve("network.json"),
                hasRegions
                        ? example.replaceAll("\\{\"id\": \"(west|carrier)\"", "$0, \"region\": \"north\"")
                                .replace("{\"id\": \"east\"", "{\"id\": \"east\", \"region\": \"south\"")
                        : example);
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            runCommand("init", network, "--directory", servers.deployment.root(), "--first-port", ports.allocatePort());
            servers.start(servers.listServers());
            Path clientFile = servers.deployment.getClientFile();
            try (EmulatedNetwork switches = servers.startSwitches(NetworkFile.read(network));
                    BulkheadClient client = new BulkheadClient(ClientConfig.readFile(clientFile), TIMEOUT)) {
                installFlow(
                        client,
                        MODIFIED.toBuilder()
                                .setBandwidthKbps(500)
                                .setPinned(true)
                                .build());
                installFlow(client, KEPT.toBuilder().setId("former-name").build());
                installFlow(client, createFlow("deleted", 5_004));
                Path backup = backUpParent(servers, root.resolve("backup"));
                runCommand("flow", "delete", "former-name", "--client", clientFile);
                runCommand("flow", "delete", "deleted", "--client", clientFile);
                for (FlowSpec flow : List.of(MODIFIED, KEPT, DISCARDED)) {
                    installFlow(client, flow);
                }
                switches.putFlows(List.of(MODIFIED, KEPT, DISCARDED));
                switches.startTraffic(Set.of(MODIFIED.getId(), KEPT.getId()));
                long timeZeroNs = LabClock.getTimeNs();

                restoreParent(servers, backup);
                waitUntil(
                        "every switch is read",
                        () -> client.listOrphans().unreadDomains().isEmpty());
                discardOneOrphan(client, clientFile);
                keepOtherOrphans(client, clientFile, root.resolve("lost.csv"));

                switches.stopTraffic();
                switches.collectRecordings(LabClock.getTimeNs());
                switches.writeEvidence(timeZeroNs, LabClock.getTimeNs(), root);
                assertThat(JsonFiles.readLines(
                                root.resolve("packets.jsonl"),
                                packet -> packet.getString("id") + " " + packet.getString("outcome")))
                        .contains("modified delivered", "kept delivered")
                        .isSubsetOf("modified delivered", "kept delivered", "discarded delivered", "discarded no_rule");
            }
        }
    }

    private static void discardOneOrphan(BulkheadClient client, Path clientFile) throws IOException {
        List<Orphan> orphans = client.listOrphans().orphans();
        assertThat(orphans).map(Orphan::spec).containsExactly(MODIFIED, KEPT, DISCARDED);
        assertThat(orphans).map(Orphan::storedFlowId).containsExactly("modified", null, null);
        assertThat(client.getFlow("former-name", Duration.ZERO).reason()).isEqualTo(RefusalReason.WITHHELD);
        assertThat(client.getFlow("deleted", Duration.ZERO).reason()).isEqualTo(RefusalReason.WITHHELD);
        assertThat(client.getFlow("modified", Duration.ZERO).reason()).isEqualTo(RefusalReason.ORPHAN);
        assertThat(runCommand("alarm", "list", "--client", clientFile)).contains("unknown_flows", "state_recovery");
        assertThatThrownBy(() -> client.sendJson("POST", "/v1/orphans:discard", Map.of("ids", List.of())))
                .hasMessageContaining("ids");

        String id = orphans.get(2).id();
        assertThat(runCommand("orphan", "list", "--client", clientFile)).contains(id, "udp/5003", "discarded");
        assertThat(runCommand("orphan", "discard", id, "--client", clientFile)).contains("Discarded 1 orphan");

        TestDeployment.Result repeat = tryCommand("orphan", "discard", id, "--client", clientFile);
        assertThat(repeat.exitCode()).isOne();
        assertThat(repeat.output()).contains(id + " is not an orphan");
        assertThat(runCommand("audit", "--client", clientFile).lines())
                .filteredOn(line -> line.contains("orphan.discard"))
                .singleElement()
                .asString()
                .contains("admin", id);
    }

    private static void keepOtherOrphans(BulkheadClient client, Path clientFile, Path file) throws IOException {
        assertThat(runCommand("orphan", "list", "--export", file, "--client", clientFile))
                .contains("Exported 2 of 2");
        runCommand("flow", "import", file, "--client", clientFile);

        assertThat(client.listOrphans().orphans()).isEmpty();
        for (FlowSpec flow : List.of(MODIFIED, KEPT)) {
            assertThat(client.getFlow(flow.getId(), Duration.ZERO).spec()).isEqualTo(flow);
        }
        waitUntil(
                "the withheld flow has an alarm",
                () -> runCommand("alarm", "list", "--client", clientFile).contains("flow_down"));
        waitUntil(
                "the recovery has ended",
                () -> !runCommand("alarm", "list", "--client", clientFile).contains("state_recovery"));
    }

    private static Path backUpParent(TestDeployment servers, Path file) throws IOException {
        for (String name : PARENTS) {
            if (servers.readStatus(name).leader()) {
                runCommand("backup", servers.deployment.getProcess(name).path(), file);
                return file;
            }
        }
        throw new IOException("none of " + PARENTS + " leads");
    }

    private static void restoreParent(TestDeployment servers, Path backup) throws IOException {
        servers.stop(PARENTS);
        for (String name : PARENTS) {
            Directories.deleteTree(servers.deployment.getProcess(name).getDataDirectory());
            runCommand("restore", servers.deployment.getProcess(name).path(), backup);
        }
        servers.start(PARENTS);
    }

    private static void installFlow(BulkheadClient client, FlowSpec spec) throws IOException {
        client.putFlow(spec);
        waitUntil(
                spec.getId() + " is installed",
                () -> client.getFlow(spec.getId(), Duration.ZERO).state() == FlowState.INSTALLED);
    }

    private static FlowSpec createFlow(String id, int port) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource("pmu")
                .setDestination("pdc")
                .setPort(port)
                .setBandwidthKbps(1_000)
                .setMaxLatencyUs(1_000_000)
                .build();
    }
}
