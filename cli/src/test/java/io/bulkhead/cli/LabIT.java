package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.TIMEOUT;
import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.client.BulkheadClient;
import io.bulkhead.client.ClientConfig;
import io.bulkhead.client.FlowQuery;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.evidence.RequestRecord;
import io.bulkhead.lab.generate.GeneratedWorkload;
import io.bulkhead.lab.generate.TopologyOptions;
import io.bulkhead.lab.generate.TrafficOptions;
import io.bulkhead.lab.generate.WorkloadGenerator;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Action.Disk;
import io.bulkhead.lab.workload.Action.Failure;
import io.bulkhead.lab.workload.Action.ReplicaSelector;
import io.bulkhead.lab.workload.Change;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.FlowSpec;
import io.bulkhead.model.FlowState;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the lab's commands on clusters of real processes. They share a machine of any size, so they are untimed; the
 * simulator's tests check the time bounds on virtual time.
 */
@Execution(ExecutionMode.CONCURRENT)
final class LabIT {
    private static final int FLOW_COUNT = 60;

    private final GeneratedWorkload generated =
            WorkloadGenerator.generate(new TopologyOptions(2, 12), new TrafficOptions(FLOW_COUNT, 300, 0), 1);
    private final String domain =
            generated.workload().network().domains().get(0).id();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    private Path workload;
    private Path lab;
    private Path output;

    @BeforeEach
    void writeWorkload() throws IOException {
        workload = root.resolve("workload");
        lab = root.resolve("lab");
        output = root.resolve("output");
        WorkloadFiles.write(generated.workload(), workload);
    }

    @AfterEach
    void checkThatNoProcessIsLeft() {
        tryCommand("lab", "down", "--directory", lab);
        assertThat(ProcessHandle.allProcesses()
                        .flatMap(process -> process.info().commandLine().stream())
                        .filter(commandLine -> commandLine.contains(root.toString())))
                .isEmpty();
    }

    @Test
    void demoKeepsEveryPromise() {
        assertThat(runCommand("demo", "--output", output)).contains("Cut at", "Compromise of", "PASS");
    }

    @Test
    void benchMeasuresACutWithAddedDelays() {
        String options = "--domains 2 --switches 12 --flows 60 --runs 1 --untimed"
                + " --tier-round-trip-ms 10 --replica-round-trip-ms 2 --switch-changes-per-second 5000";
        List<Object> command = new ArrayList<>(List.of("bench", "--output", output));
        command.addAll(List.of(options.split(" ")));

        assertThat(runCommand(command.toArray())).contains("timeline", "reroute p99", "1 of 1 runs passed");
    }

    @ParameterizedTest
    @EnumSource(names = {"SWITCHES", "PARENT"})
    void runReroutesWhileALeaderStaysCutOffFromSomePeers(Action.Peers peers) throws IOException {
        writeScenario(
                20_000,
                generated.getScenario("steady").changes(),
                new Event(1_000, new Action.Fail(domain, Failure.ISOLATE, ReplicaSelector.LEADER, peers)),
                new Event(4_000, new Action.Cut(new Target.Srlg(WorkloadGenerator.LONG_HAUL_SRLG), false)));

        assertThat(runCommand("lab", "run", workload, "--scenario", "test", "--untimed", "--output", output))
                .contains("PASS");
    }

    @Test
    void runKeepsEveryPromiseThroughControllerFaults() throws IOException {
        Target fiber = new Target.Srlg(WorkloadGenerator.LONG_HAUL_SRLG);
        writeScenario(
                26_000,
                generated.getScenario("steady").changes(),
                new Event(1_000, new Action.Fail("parent", Failure.ISOLATE, ReplicaSelector.LEADER)),
                new Event(1_000, new Action.Fail(domain, Failure.PAUSE, ReplicaSelector.LEADER)),
                new Event(2_000, new Action.Cut(fiber, true)),
                new Event(5_000, new Action.Restore("parent", Failure.ISOLATE, Disk.KEPT)),
                new Event(5_000, new Action.Restore(domain, Failure.PAUSE, Disk.KEPT)),
                new Event(9_000, new Action.Fail("parent", Failure.KILL, ReplicaSelector.LEADER)),
                new Event(9_000, new Action.Fail(domain, Failure.KILL, ReplicaSelector.LEADER)),
                new Event(11_000, new Action.Restore("parent", Failure.KILL, Disk.OLD)),
                new Event(11_000, new Action.Restore(domain, Failure.KILL, Disk.EMPTY)),
                new Event(12_000, new Action.Repair(fiber)));

        assertThat(runCommand("lab", "run", workload, "--scenario", "test", "--untimed", "--output", output))
                .contains("PASS");
        assertThat(output.resolve("cluster")).doesNotExist();
        assertThat(output.resolve("metrics/controller-parent-1.prom")).isNotEmptyFile();
    }

    @Test
    void runJudgesBidirectionalAndGroupedFlows() throws IOException {
        List<FlowSpec> flows = new ArrayList<>(generated.workload().flows());
        for (int index = 0; index < 30; index++) {
            FlowSpec.Builder flow =
                    flows.get(index).toBuilder().setPort(30_000 + index).setBidirectional(index < 20);
            flows.set(
                    index,
                    flow.setDiversityGroup(index < 10 ? "" : "group-" + index / 2)
                            .build());
        }
        WorkloadFiles.write(new Workload(generated.workload().network(), flows), workload);
        writeScenario(
                20_000,
                List.of(),
                new Event(1_000, new Action.Cut(new Target.Srlg(WorkloadGenerator.LONG_HAUL_SRLG), false)));

        assertThat(runCommand("lab", "run", workload, "--scenario", "test", "--untimed", "--output", output))
                .contains("PASS");
        assertThat(EvidenceFiles.read(output).paths())
                .anyMatch(record -> record.isReverse() && record.active() != null);
    }

    @Test
    void runSendsChangesOnTimeAndInOrderWhileTheParentIsPaused() throws IOException {
        List<FlowSpec> flows = generated.workload().flows();
        FlowSpec modified = flows.get(0);
        FlowSpec recreated = flows.get(1);
        FlowSpec temporary = flows.get(2);
        List<Change> changes = List.of(
                Change.delete(100, temporary.getId()),
                Change.put(2_100, modified.toBuilder().setBandwidthKbps(1).build()),
                Change.delete(2_100, recreated.getId()),
                Change.put(2_100, temporary),
                Change.put(2_200, modified.toBuilder().setBandwidthKbps(2).build()),
                Change.put(2_200, recreated),
                Change.delete(2_200, temporary.getId()));
        writeScenario(
                14_000,
                changes,
                new Event(2_000, new Action.Fail("parent", Failure.PAUSE, ReplicaSelector.ALL)),
                new Event(6_000, new Action.Restore("parent", Failure.PAUSE, Disk.KEPT)));

        runCommand("lab", "run", workload, "--scenario", "test", "--untimed", "--output", output);

        List<RequestRecord> requests = EvidenceFiles.read(output).requests();
        assertThat(requests).hasSize(FLOW_COUNT + changes.size()).allMatch(request -> request.sentUs() < 6_000_000);
        for (FlowSpec flow : List.of(modified, recreated, temporary)) {
            assertThat(requests.stream()
                            .filter(request -> request.flowId().equals(flow.getId()))
                            .map(request -> Objects.requireNonNull(request.revision())))
                    .isSorted()
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void upTakesFaultsAndKeepsItsFlowsAcrossDown() throws IOException {
        assertThat(runCommand("lab", "up", workload, "--directory", lab))
                .containsPattern("Console: +https://127.0.0.1:");
        assertThat(tryCommand("lab", "up", workload, "--directory", lab).output())
                .contains("already running");
        assertThat(tryCommand("lab", "fault", "cut", "--links", "l9999", "--directory", lab)
                        .output())
                .contains("no link \"l9999\"");

        assertThat(applyFault("isolate", "--controller", "parent", "--replica", "leader"))
                .contains("controller-parent-");
        FlowSpec changed = generated.workload().flows().get(0).toBuilder()
                .setBandwidthKbps(1)
                .build();
        try (BulkheadClient client = createClient()) {
            client.putFlow(changed);
            assertThat(client.getFlow(changed.getId(), TIMEOUT.dividedBy(4)).state())
                    .isEqualTo(FlowState.INSTALLED);
        }
        applyFault("pause", "--controller", domain, "--replica", "all");
        runCommand("lab", "down", "--directory", lab);

        // Concurrent tests must not take the ports of the stopped lab.
        try (PortAllocator ports = new PortAllocator()) {
            ports.reservePorts(new LabDirectory(lab).readLayout().listPorts());
            runCommand("lab", "up", workload, "--directory", lab);
            try (BulkheadClient client = createClient()) {
                assertThat(client.listFlows(FlowQuery.ALL))
                        .hasSize(FLOW_COUNT)
                        .anyMatch(flow -> flow.spec().equals(changed));
            }
        }
    }

    @Test
    void forgingLeaderChangesNoFlowAndIsNamedInAlarms() throws IOException {
        runCommand("lab", "up", workload, "--directory", lab);
        String liar = applyFault("compromise", "--controller", "parent", "--replica", "leader", "--behavior", "forge")
                .replaceAll("(?s).*(controller-parent-\\d).*", "$1");

        try (BulkheadClient client = createClient()) {
            FlowSpec flow = generated.workload().flows().get(0);
            AtomicInteger bandwidthKbps = new AtomicInteger();
            TestDeployment.waitUntil("alarms name " + liar, () -> {
                client.putFlow(flow.toBuilder()
                        .setBandwidthKbps(bandwidthKbps.incrementAndGet())
                        .build());
                List<String> alarms = runCommand("alarm", "list", "--client", lab.resolve("client.json"))
                        .lines()
                        .toList();
                return Stream.of("replica_deposed", "replica_false_output")
                        .allMatch(kind ->
                                alarms.stream().anyMatch(line -> line.matches(".*" + kind + " +" + liar + ".*")));
            });

            assertThat(client.getFlow(flow.getId(), TIMEOUT.dividedBy(4)).state())
                    .isEqualTo(FlowState.INSTALLED);
            assertThat(client.listFlows(FlowQuery.ALL)).hasSize(FLOW_COUNT);
        }
    }

    @Test
    void runCutsAndKillsOnAnotherMachine() throws IOException {
        Path hosts = Files.writeString(root.resolve("hosts.txt"), "127.0.0.1 gateway switches\n127.0.0.2 * switches\n");
        writeScenario(
                8_000,
                generated.getScenario("steady").changes(),
                new Event(1_000, new Action.Fail(domain, Failure.KILL, ReplicaSelector.FOLLOWER)),
                new Event(2_000, new Action.Cut(new Target.Srlg(WorkloadGenerator.LONG_HAUL_SRLG), false)),
                new Event(3_000, new Action.Restore(domain, Failure.KILL, Disk.EMPTY)));
        try (PortAllocator ports = new PortAllocator()) {
            runCommand(
                    "lab",
                    "init",
                    workload,
                    "--hosts",
                    hosts,
                    "--directory",
                    lab,
                    "--first-port",
                    ports.allocatePort());
            runCommand("lab", "up", workload, "--directory", lab, "--host", "127.0.0.2");

            assertThat(runCommand(
                            "lab",
                            "run",
                            workload,
                            "--scenario",
                            "test",
                            "--untimed",
                            "--output",
                            output,
                            "--directory",
                            lab))
                    .contains("starting 0 controller replicas", "Clock error", "PASS");
            assertThat(output.resolve("logs/127.0.0.2/switch-host-2.log")).exists();
        }
    }

    private void writeScenario(long durationMs, List<Change> changes, Event... events) throws IOException {
        WorkloadFiles.writeScenarios(List.of(new Scenario("test", durationMs, changes, List.of(events))), workload);
    }

    private String applyFault(String... arguments) {
        List<Object> command = new ArrayList<>(List.of("lab", "fault", "--directory", lab));
        command.addAll(List.of(arguments));
        return runCommand(command.toArray());
    }

    private BulkheadClient createClient() throws IOException {
        return new BulkheadClient(ClientConfig.readFile(lab.resolve("client.json")), TIMEOUT);
    }
}
