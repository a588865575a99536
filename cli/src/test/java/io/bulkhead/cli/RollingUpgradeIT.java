package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.lab.dataplane.EmulatedNetwork;
import io.bulkhead.lab.dataplane.LabClock;
import io.bulkhead.model.Diversity;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades one domain at a time under load, with a cut while the two outer domains have no session and the carrier between
 * them has not been upgraded. The failure's notice thus passes from the new release to the old one, and back.
 *
 * <p>{@code -Dbulkhead.previousClasspath=ARCHIVE/lib/*} starts from a real release. Otherwise this build stands for both,
 * and an upgraded domain dials closed ports until the parent is upgraded.
 */
final class RollingUpgradeIT {
    private static final String PREVIOUS_CLASSPATH = System.getProperty("bulkhead.previousClasspath", "");
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");
    private static final String SWITCHES = """
            {"id": "west-3", "domain": "west", "datapath_id": 7}, {"id": "east-3", "domain": "east", "datapath_id": 8},""";
    private static final String LINKS = """
            {"id": "west-near", "a": "west-1", "a_port": 5, "b": "west-3", "b_port": 1, "latency_us": 50, "capacity_mbps": 1000},
            {"id": "west-far", "a": "west-2", "a_port": 5, "b": "west-3", "b_port": 2, "latency_us": 900, "capacity_mbps": 1000},
            {"id": "east-near", "a": "east-1", "a_port": 5, "b": "east-3", "b_port": 1, "latency_us": 50, "capacity_mbps": 1000},
            {"id": "east-far", "a": "east-2", "a_port": 5, "b": "east-3", "b_port": 2, "latency_us": 900, "capacity_mbps": 1000},""";
    private static final String ENDPOINTS = """
            {"id": "relay", "switch": "west-3", "port": 9, "ip": "10.99.0.3"},
            {"id": "historian", "switch": "east-3", "port": 9, "ip": "10.99.0.4"},""";

    private static final FlowSpec PROTECTED =
            createFlow("protected", "historian").addDiversity(Diversity.NODE).build();
    private static final FlowSpec LOCAL = createFlow("local", "relay").build();
    private static final FlowSpec UNAFFECTED = createFlow("unaffected", "pdc").build();
    private static final List<FlowSpec> FLOWS = List.of(PROTECTED, LOCAL, UNAFFECTED);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path root;

    @Test
    void domainsWithoutASessionSelectStandbysRelayFailuresAndRepairLocalFlows()
            throws IOException, InterruptedException {
        Path network = Files.writeString(
                root.resolve("network.json"),
                Files.readString(EXAMPLE)
                        .replace("\"switches\": [", "\"switches\": [" + SWITCHES)
                        .replace("\"links\": [", "\"links\": [" + LINKS)
                        .replace("\"endpoints\": [", "\"endpoints\": [" + ENDPOINTS));
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            startPreviousRelease(servers, network, ports.allocatePort());
            Path clientFile = servers.deployment.getClientFile();
            try (EmulatedNetwork switches = servers.startSwitches(NetworkFile.read(network));
                    BulkheadClient client = new BulkheadClient(ClientConfig.readFile(clientFile), TIMEOUT)) {
                switches.putFlows(FLOWS);
                for (FlowSpec flow : FLOWS) {
                    client.putFlow(flow);
                    waitUntilInstalled(client, flow);
                }
                switches.startTraffic(Set.of(PROTECTED.getId(), LOCAL.getId(), UNAFFECTED.getId()));
                long timeZeroNs = LabClock.getTimeNs();
                EmulatedNetwork.Elements links =
                        new EmulatedNetwork.Elements(List.of("west-near", "east-near"), List.of());
                long cutNs;
                long repairedNs;
                try (FlowLoad load = new FlowLoad(
                        clientFile, UNAFFECTED.toBuilder().setBandwidthKbps(16).build())) {
                    load.waitForAcknowledgements(20);
                    upgradeDomain(servers, "west");
                    upgradeDomain(servers, "east");

                    cutNs = switches.cut(links, false, 0);
                    waitUntil(
                            "west has selected the standby and moved its local flow",
                            () -> readMetric(servers, "west", "switchovers_total") > 0
                                    && readMetric(servers, "west", "local_searches_total") > 0
                                    && readMetric(servers, "west", "batch_open") == 0
                                    && readMetric(servers, "west", "batches_in_flight") == 0);
                    load.waitForAcknowledgements(20);
                    repairedNs = LabClock.getTimeNs();

                    upgradeDomain(servers, "carrier");
                    assertThat(readMetric(servers, "west", "parent_session_open"))
                            .isZero();
                    upgradeParent(servers);
                    load.waitForAcknowledgements(20);
                    load.assertAllInstalled(client);
                }
                switches.repair(links, 0);
                FLOWS.forEach(flow -> waitUntilInstalled(client, flow));
                switches.stopTraffic();
                switches.collectRecordings(LabClock.getTimeNs());
                switches.writeEvidence(timeZeroNs, LabClock.getTimeNs(), root);
                assertLossOnlyAtTheCut((cutNs - timeZeroNs) / 1_000, (repairedNs - timeZeroNs) / 1_000);
            }
        }
    }

    private static FlowSpec.Builder createFlow(String id, String destination) {
        return FlowSpec.newBuilder()
                .setId(id)
                .setSource("pmu")
                .setDestination(destination)
                .setPort(4_713)
                .setBandwidthKbps(256)
                .setMaxLatencyUs(20_000);
    }

    private static void startPreviousRelease(TestDeployment servers, Path network, int firstPort) throws IOException {
        List<String> options = PREVIOUS_CLASSPATH.isEmpty() ? List.of() : List.of("-classpath", PREVIOUS_CLASSPATH);
        List<String> arguments = List.of(
                "init",
                network.toString(),
                "--directory",
                servers.deployment.root().toString(),
                "--first-port",
                Integer.toString(firstPort));
        servers.processes
                .launch("init", options, Main.class, arguments)
                .onExit()
                .join();
        servers.start(servers.listServers(), options.toArray(String[]::new));
    }

    private static void upgradeDomain(TestDeployment servers, String domain) throws IOException {
        List<String> replicas = ProcessNames.getReplicaNames(domain);
        servers.stop(replicas);
        if (PREVIOUS_CLASSPATH.isEmpty()) {
            replaceParentHosts(servers, domain, "127.0.0.1", "127.0.0.2");
        }
        servers.start(replicas);
        servers.waitUntilReady(replicas);
        waitUntil(domain + " has its switches", () -> readMetric(servers, domain, "unavailable_switches") == 0);
    }

    private static void upgradeParent(TestDeployment servers) throws IOException {
        List<String> names = new ArrayList<>(ProcessNames.getReplicaNames("parent"));
        names.addAll(List.of("gateway-1", "gateway-2"));
        servers.stop(names);
        for (String domain : List.of("west", "carrier", "east")) {
            replaceParentHosts(servers, domain, "127.0.0.2", "127.0.0.1");
        }
        servers.start(names);
        servers.waitUntilReady(names);
        runCommand("upgrade", "--directory", servers.deployment.root());
    }

    private static void replaceParentHosts(TestDeployment servers, String domain, String oldHost, String newHost)
            throws IOException {
        for (String name : ProcessNames.getReplicaNames(domain)) {
            ProcessDirectory replica = servers.deployment.getProcess(name);
            ObjectNode config = replica.readConfig(ObjectNode.class);
            ArrayNode parents = config.withArray("/parents");
            for (int index = 0; index < parents.size(); index++) {
                parents.set(index, parents.get(index).asText().replace(oldHost, newHost));
            }
            replica.writeConfig(config);
        }
    }

    /** Returns NaN while {@code domain} has no leader. */
    private static double readMetric(TestDeployment servers, String domain, String name) throws IOException {
        Pattern sample = Pattern.compile("(?m)^bulkhead_domain_" + name + "(?:\\{.*})? (\\S+)$");
        for (String replica : ProcessNames.getReplicaNames(domain)) {
            Matcher matcher = sample.matcher(servers.readMonitoring(replica, "/metrics"));
            if (matcher.find()) {
                return Double.parseDouble(matcher.group(1));
            }
        }
        return Double.NaN;
    }

    private static void waitUntilInstalled(BulkheadClient client, FlowSpec flow) {
        waitUntil(
                flow.getId() + " is installed",
                () -> client.getFlow(flow.getId(), Duration.ZERO).state() == FlowState.INSTALLED);
    }

    /** Times are in microseconds since the start of the traffic. */
    private void assertLossOnlyAtTheCut(long cutUs, long repairedUs) throws IOException {
        List<JsonNode> packets = new JsonMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(root.resolve("packets.jsonl").toFile())
                .readAll();
        assertThat(packets)
                .filteredOn(run -> !run.path("outcome").asText().equals("delivered"))
                .allSatisfy(run -> {
                    assertThat(run.path("id").asText()).isIn(PROTECTED.getId(), LOCAL.getId());
                    assertThat(run.path("last_sent_us").asLong())
                            .isBetween(cutUs - PROTECTED.getMaxLatencyUs(), repairedUs);
                });
        assertThat(packets)
                .filteredOn(run -> run.path("first_sent_us").asLong() <= repairedUs
                        && run.path("last_sent_us").asLong() > repairedUs)
                .map(run -> run.path("id").asText() + " " + run.path("outcome").asText())
                .containsExactlyInAnyOrder("protected delivered", "local delivered", "unaffected delivered");
    }
}
