package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.Change;
import io.bulkhead.client.ChangeResult;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.client.Problem;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.model.FlowFiles;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real processes with small heaps. */
@Execution(ExecutionMode.CONCURRENT)
final class AdmissionIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    private final PortAllocator ports = new PortAllocator();
    private TestDeployment servers;
    private BulkheadClient client;
    private EmulatedNetwork switches;

    @BeforeEach
    void createDeployment() throws IOException, InterruptedException {
        servers = new TestDeployment(root);
        runCommand("init", EXAMPLE, "--directory", servers.deployment.root(), "--first-port", ports.allocatePort());
        client = new BulkheadClient(ClientConfig.readFile(servers.deployment.getClientFile()), TIMEOUT);
        switches = servers.startSwitches(NetworkFile.read(EXAMPLE));
        startServers();
    }

    @AfterEach
    void stopDeployment() throws IOException {
        client.close();
        servers.close();
        ports.close();
        switches.close();
    }

    @Test
    void rejectsFlowsBeyondHeapsAndStartsAgainWithAllOthers() throws IOException {
        List<FlowSpec> fromWest = createFlows("pmu", "pdc", 20_000);
        List<FlowSpec> fromEast = createFlows("pdc", "pmu", 5_000);
        assertThat(importFlows(fromWest)).contains("nothing was imported", "limit of 18", "the parent's replicas");
        assertThat(importFlows(fromWest.subList(0, 17_000))).contains("nothing was imported", "that start in west");
        List<FlowSpec> excluding = createFlows("pdc", "pmu", 9_500).stream()
                .map(spec -> spec.toBuilder()
                        .addAllExcludeDomains(IntStream.range(10, 17)
                                .mapToObj(index -> "d".repeat(62) + index)
                                .toList())
                        .build())
                .toList();
        assertThat(importFlows(excluding)).contains("nothing was imported", "19000 new and 0 stored flows");
        assertThat(client.listFlows(FlowQuery.ALL)).isEmpty();

        assertThat(putFlows(fromWest))
                .singleElement()
                .asString()
                .contains("409", "flows that start in west is reached");
        assertThat(putFlows(fromEast)).singleElement().asString().contains("409", "the parent's replicas");
        int maxFlowCount =
                client.getJson("/v1/limits", Map.of()).path("max_flow_count").asInt();

        servers.stop(servers.listServers());
        startServers();
        assertThat(client.listFlows(FlowQuery.ALL)).hasSize(maxFlowCount);
        assertThat(client.getJson("/v1/limits", Map.of()).path("flow_count").asInt())
                .isEqualTo(maxFlowCount);
        assertThat(putFlows(List.of(fromWest.get(0).toBuilder().setPriority(7).build())))
                .isEmpty();
        client.deleteFlow(fromWest.get(1).getId());
        waitUntil(
                "a flow fits again",
                () -> putFlows(fromWest.subList(19_999, 20_000)).isEmpty());
    }

    @Test
    void repeatsReplyAfterMoreThanAMillionLaterChanges() throws IOException {
        FlowSpec spec = createFlows("pmu", "pdc", 1).get(0);
        List<Change> first = List.of(Change.createPut(spec));
        List<ChangeResult> firstResults = client.submitBatch(first, "first");
        List<Change> later = IntStream.range(0, BulkheadClient.MAX_BATCH_SIZE)
                .mapToObj(index -> Change.createPut(
                        spec.toBuilder().setBandwidthKbps(2 + index).build()))
                .toList();
        for (int count = 0; count < 300; count++) {
            client.submitBatch(later, false);
        }

        assertThat(client.submitBatch(first, "first")).isEqualTo(firstResults);
        assertThat(client.getFlow(spec.getId(), Duration.ZERO).spec().getBandwidthKbps())
                .isEqualTo(5_001);
    }

    private void startServers() throws IOException {
        List<String> west = ProcessNames.getReplicaNames("west");
        servers.start(west, "-Xms192m", "-Xmx192m", "-Xmn32m");
        servers.start(servers.listServers().stream()
                .filter(name -> !west.contains(name))
                .toList());
        waitUntil(
                "every domain has a session", () -> client.getStatus().domains().healthy() == 3);
    }

    private String importFlows(List<FlowSpec> flows) throws IOException {
        Path file = root.resolve("flows.csv");
        FlowFiles.writeFlows(file, flows);
        return tryCommand(
                        "flow",
                        "import",
                        file,
                        "--client",
                        servers.deployment.getClientFile(),
                        "--retry-timeout",
                        "60s")
                .output();
    }

    /** Returns the distinct rejections. */
    private Set<Problem> putFlows(List<FlowSpec> flows) throws IOException {
        Set<Problem> problems = new HashSet<>();
        for (List<FlowSpec> batch : Lists.partition(flows, BulkheadClient.MAX_BATCH_SIZE)) {
            client.submitBatch(batch.stream().map(Change::createPut).toList(), false).stream()
                    .map(ChangeResult::problem)
                    .filter(Objects::nonNull)
                    .forEach(problems::add);
        }
        return problems;
    }

    private static List<FlowSpec> createFlows(String source, String destination, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(port -> FlowSpec.newBuilder()
                        .setId(source + "-" + port)
                        .setSource(source)
                        .setDestination(destination)
                        .setPort(port)
                        .setBandwidthKbps(1)
                        .setMaxLatencyUs(50_000)
                        .build())
                .toList();
    }
}
