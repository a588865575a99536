package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two parent replicas are lost while a third is stopped, so one disk has the last acknowledged flows. */
final class SiteLossIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final List<String> PARENTS = ProcessNames.getReplicaNames("parent");
    private static final int FLOW_COUNT = 10;

    @Test
    void noCommandDiscardsTheOnlyCopyUnconfirmed(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws IOException {
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            Deployment deployment = servers.deployment;
            runCommand("init", EXAMPLE, "--directory", deployment.root(), "--first-port", ports.allocatePort());
            servers.start(PARENTS);
            servers.start(List.of("gateway-1"));
            servers.waitUntilReady(PARENTS);
            try (BulkheadClient client =
                    new BulkheadClient(ClientConfig.readFile(deployment.getClientFile()), TIMEOUT)) {
                servers.stop(PARENTS.subList(1, 2));
                for (int port = 1; port <= FLOW_COUNT; port++) {
                    client.sendJson(
                            "PUT",
                            "/v1/flows/flow-" + port,
                            Map.of(
                                    "source",
                                    "pmu",
                                    "destination",
                                    "pdc",
                                    "protocol",
                                    "udp",
                                    "port",
                                    port,
                                    "bandwidth_kbps",
                                    10,
                                    "max_latency_us",
                                    100_000));
                }
                servers.stop(PARENTS.subList(2, 4));
                waitUntil(
                        "the group has stopped",
                        () -> !servers.readStatus(PARENTS.get(0)).ready());
                assertRefused(
                        tryCommand("replica", "replace", PARENTS.get(0), "--directory", deployment.root()),
                        "log entries that no other answering replica has");
                servers.stop(PARENTS.subList(0, 1));
                for (String name : PARENTS.subList(2, 4)) {
                    Directories.deleteTree(deployment.getProcess(name).getDataDirectory());
                    runCommand("replica", "replace", name, "--directory", deployment.root());
                }
                servers.start(PARENTS.subList(1, 4));
                PARENTS.subList(1, 4)
                        .forEach(name -> waitUntil(
                                name + " runs", () -> !servers.readStatus(name).ready()));
                Path replacement = deployment.getProcess(PARENTS.get(2)).path();
                assertRefused(
                        tryCommand("replica", "force-recovery", replacement), PARENTS.get(0) + ": does not answer");

                servers.start(PARENTS.subList(0, 1));
                waitUntil(
                        "the survivor runs",
                        () -> !servers.readStatus(PARENTS.get(0)).ready());
                waitUntil(
                        "the recovery is forced",
                        () -> tryCommand("replica", "force-recovery", replacement)
                                .output()
                                .contains("has recovered"));

                servers.waitUntilReady(PARENTS);
                assertThat(client.getJson("/v1/flows", Map.of()).path("flows")).hasSize(FLOW_COUNT);
                assertThat(runCommand("replica", "force-recovery", replacement)).contains("has recovered");
            }
        }
    }

    private static void assertRefused(TestDeployment.Result result, String cause) {
        assertThat(result.output()).contains(cause, "--yes");
        assertThat(result.exitCode()).isEqualTo(1);
    }
}
