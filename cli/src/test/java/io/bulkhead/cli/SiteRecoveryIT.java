package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.JsonFiles;
import io.bulkhead.deployment.Placement;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.deployment.SiteLayout;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.process.ProcessGroup.Signal;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/recovery.md under load, and with a cut. The processes run from copies of the master copy's directories. */
final class SiteRecoveryIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final FlowSpec TEMPLATE = FlowSpec.newBuilder()
            .setId("first")
            .setSource("pmu")
            .setDestination("pdc")
            .setPort(4_713)
            .setBandwidthKbps(16)
            .setMaxLatencyUs(20_000)
            .build();

    /** Copies the files, and leaves the rest of each action to {@link #runInstalling}. */
    private static final String INSTALLER = """
            #!/bin/sh
            set -e
            target="$(dirname "$0")/deployment/$(basename "$3")"
            case $1 in
            update) cp -r "$3/config.json" "$3/tls" "$target" ;;
            start) cp -r "$3" "$target" ;;
            esac
            touch "$target/$1"
            """;

    private final PortAllocator ports = new PortAllocator();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path root;

    private Deployment master;
    private TestDeployment servers;
    private EmulatedNetwork switches;
    private FlowLoad load;

    @AfterEach
    void stopProcesses() throws IOException {
        load.close();
        switches.close();
        servers.close();
        ports.close();
    }

    @Test
    void fourSitesNeedNoOperator() throws IOException, InterruptedException {
        String output = startDeployment("127.0.1.1 site=a\n127.0.2.1 site=b\n127.0.3.1 site=c\n127.0.4.1 site=d\n");
        assertThat(output.lines().filter(line -> line.endsWith("needs no operator.")))
                .hasSize(4);
        String leaderSite = "";
        for (String name : ProcessNames.getReplicaNames("parent")) {
            leaderSite =
                    servers.readStatus(name).leader() ? servers.readStatus(name).site() : leaderSite;
        }

        destroySite(leaderSite);
        cutActiveLink();

        load.waitForAcknowledgements(20);
        assertNoRequestIsLost(master.getClientFile());
    }

    @Test
    void oneCommandResumesOnTheSurvivingCentreAlthoughOneOfItsReplicasIsBehind()
            throws IOException, InterruptedException {
        String output = startDeployment(
                "127.0.1.1 site=north\n127.0.1.2 site=north\n127.0.2.1 site=south\n127.0.2.2 site=south\n");
        assertThat(output).contains("until 'bulkhead site recover south', and loses no request");
        Path installer = Files.writeString(root.resolve("installer"), INSTALLER);
        Files.setPosixFilePermissions(installer, PosixFilePermissions.fromString("rwx------"));
        List<String> lagging = listProcesses("north").stream()
                .filter(name -> name.contains("parent"))
                .limit(1)
                .toList();
        servers.processes.sendSignal(Signal.STOP, lagging);
        load.waitForAcknowledgements(50);
        String lostGateway = listProcesses("south").stream()
                .filter(ProcessNames::isGateway)
                .findAny()
                .orElseThrow();
        destroySite("south");
        servers.processes.sendSignal(Signal.CONT, lagging);
        Map<String, ProcessHandle> survivors = servers.processes.getRunningProcesses();
        cutActiveLink();
        assertThat(tryCommand("site", "recover", "north", "--directory", master.root(), "--installer", installer)
                        .output())
                .contains("the site is not lost");

        runInstalling("site", "recover", "south", "--directory", master.root(), "--installer", installer);

        load.waitForAcknowledgements(20);
        assertThat(SiteLayout.read(master).listSites()).containsExactly("north");
        assertThat(servers.processes.getRunningProcesses()).containsAllEntriesOf(survivors);

        // The site is rebuilt, and a replica returns to it.
        String moved = lagging.get(0);
        servers.stop(List.of(moved));
        Directories.deleteTree(servers.deployment.getProcess(moved).path());
        runInstalling(
                "replica",
                "replace",
                moved,
                "--directory",
                master.root(),
                "--installer",
                installer,
                "--host",
                "127.0.2.3",
                "--site",
                "south");

        assertThat(servers.readStatus(moved).site()).isEqualTo("south");
        load.waitForAcknowledgements(20);
        assertNoRequestIsLost(writeClientFile(lostGateway));
    }

    /** Returns the output of {@code init}. */
    private String startDeployment(String hosts) throws IOException, InterruptedException {
        master = new Deployment(root.resolve("master"));
        Path hostsFile = Files.writeString(root.resolve("hosts.txt"), hosts);
        String output = runCommand(
                "init",
                EXAMPLE,
                "--directory",
                master.root(),
                "--hosts",
                hostsFile,
                "--first-port",
                ports.allocatePort());
        servers = new TestDeployment(root);
        Directories.copyTree(master.root(), servers.deployment.root());
        servers.start(servers.listServers());
        switches = servers.startSwitches(NetworkFile.read(EXAMPLE));
        servers.waitUntilReady(servers.listServers());
        try (BulkheadClient client = new BulkheadClient(ClientConfig.readFile(master.getClientFile()), TIMEOUT)) {
            client.putFlow(TEMPLATE);
            waitUntil(
                    "the first flow is installed",
                    () -> client.getFlow(TEMPLATE.getId(), Duration.ZERO).state() == FlowState.INSTALLED);
        }
        load = new FlowLoad(master.getClientFile(), TEMPLATE);
        load.waitForAcknowledgements(20);
        return output;
    }

    private List<String> listProcesses(String site) throws IOException {
        return SiteLayout.read(master).assessLoss(List.of(site)).lost().stream()
                .map(Placement::process)
                .toList();
    }

    private void destroySite(String site) throws IOException, InterruptedException {
        List<String> names = listProcesses(site);
        assertThat(names).isNotEmpty();
        for (Process process : servers.processes.kill(names)) {
            process.waitFor();
        }
        for (String name : names) {
            Directories.deleteTree(servers.deployment.getProcess(name).path());
        }
    }

    private void cutActiveLink() throws IOException {
        switches.cut(new EmulatedNetwork.Elements(List.of("lease-w1"), List.of()), false, 0);
    }

    /** Runs a command that must succeed, and acts as the hosts that its installer reaches. */
    private void runInstalling(Object... arguments) {
        CompletableFuture<String> command = CompletableFuture.supplyAsync(() -> runCommand(arguments));
        waitUntil("the command has ended", () -> {
            for (String name : master.listProcessNames()) {
                Path directory = servers.deployment.getProcess(name).path();
                if (Files.deleteIfExists(directory.resolve("start"))) {
                    servers.start(List.of(name));
                }
                if (Files.deleteIfExists(directory.resolve("force-recovery"))) {
                    tryCommand("replica", "force-recovery", directory);
                }
            }
            return command.isDone();
        });
        assertThat(command.join()).contains("All groups are ready.");
    }

    /** Returns a copy of the master copy's {@code client.json} that has only the URL of {@code gateway}. */
    private Path writeClientFile(String gateway) throws IOException {
        ObjectNode config = JsonFiles.read(master.getClientFile(), ObjectNode.class);
        String url =
                config.path("urls").path(gateway.equals("gateway-1") ? 0 : 1).asText();
        config.put("url", url).putArray("urls").add(url);
        Path file = master.root().resolve("one-gateway.json");
        JsonFiles.write(file, config);
        return file;
    }

    private void assertNoRequestIsLost(Path clientFile) throws IOException, InterruptedException {
        try (BulkheadClient client = new BulkheadClient(ClientConfig.readFile(clientFile), TIMEOUT)) {
            load.assertAllInstalled(client);
            waitUntil(
                    "the first flow has left the cut link",
                    () -> client.getJson("/v1/flows/first", Map.of())
                            .path("paths")
                            .toString()
                            .contains("lease-w2"));
        }
    }
}
