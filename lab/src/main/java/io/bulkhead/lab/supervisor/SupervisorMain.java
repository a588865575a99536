package io.bulkhead.lab.supervisor;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.cluster.FaultInjector;
import io.bulkhead.lab.cluster.HeapPolicy;
import io.bulkhead.lab.cluster.JoinedMachine;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.run.Operator;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.network.Network;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Runs a machine's share of a lab until it gets SIGTERM or the lab's run ends.
 * The arguments are the lab directory and the options as JSON. */
public final class SupervisorMain {
    /** Each switch needs 6 sockets in the proxy, so above this size a group gets proxies only on request. */
    private static final int MAX_PROXIED_SWITCH_COUNT = 500;

    private final LabDirectory directory;
    private final SupervisorOptions options;
    private final Progress progress = new Progress(new PrintWriter(System.out, false, StandardCharsets.UTF_8));

    private SupervisorMain(LabDirectory directory, SupervisorOptions options) {
        this.directory = directory;
        this.options = options;
    }

    public static void main(String[] arguments) throws InterruptedException {
        try {
            SupervisorOptions options = new ObjectMapper().readValue(arguments[1], SupervisorOptions.class);
            new SupervisorMain(new LabDirectory(Path.of(arguments[0])), options).run();
        } catch (IOException | IllegalArgumentException e) {
            System.out.println(e.getMessage());
            System.exit(1);
        }
    }

    /** Applies the actions of {@code lab fault} to a running cluster until this JVM is terminated. */
    public static void serveFaults(Cluster cluster) throws IOException, InterruptedException {
        FaultServer server = new FaultServer(cluster.getDirectory(), new FaultInjector(cluster));
        try (server) {
            Files.write(getReadinessFile(cluster.getDirectory()), new byte[0]);
            Thread.currentThread().join();
        }
    }

    static Path getReadinessFile(LabDirectory directory) {
        return directory.getLabFile("ready");
    }

    private void run() throws IOException, InterruptedException {
        String machine = options.host();
        if (machine == null || machine.equals(directory.readLayout().getFirstMachine())) {
            runFirstMachine();
        } else {
            joinLab(machine);
        }
    }

    private void runFirstMachine() throws IOException, InterruptedException {
        SupervisorLock lock = new SupervisorLock(directory);
        try (lock;
                PortAllocator ports = new PortAllocator()) {
            Workload workload = WorkloadFiles.read(Path.of(options.workloadDirectory()));
            if (!directory.exists()) {
                progress.report("creating the deployment");
                directory.createLocal(
                        workload.network(), ports, getIsolatableGroups(workload.network()), Slowdown.NONE);
            } else {
                ports.reservePorts(directory.readLayout().listPorts());
            }
            try (Cluster cluster = new Cluster(
                    directory,
                    directory.getLogDirectory(),
                    Set.copyOf(Hierarchy.listGroups(workload.network())),
                    HeapPolicy.COLLECT_LATE)) {
                cluster.start(options.switchKind(), progress);
                cluster.waitUntilReady(progress);
                initializeOnce(cluster, workload);
                serveFaults(cluster);
            }
        }
    }

    /** Reports that it is ready without waiting for the first machine, which the operator may start later. */
    private void joinLab(String machine) throws IOException, InterruptedException {
        SupervisorLock lock = new SupervisorLock(directory);
        try (lock;
                JoinedMachine joined = new JoinedMachine(directory, machine, progress)) {
            joined.startControllers();
            Files.createFile(getReadinessFile(directory));
            joined.serveCommands();
        }
    }

    /** A lab that is started again keeps its flows, and the disk copies of its first start. */
    private void initializeOnce(Cluster cluster, Workload workload) throws IOException, InterruptedException {
        Path marker = directory.getLabFile("initialized");
        if (Files.exists(marker)) {
            return;
        }
        if (options.loadFlows()) {
            cluster.getDataPlane().putFlows(Workload.splitFlows(workload.flows()));
            try (Operator operator = new Operator(cluster, progress)) {
                operator.loadFlows(workload.flows());
            }
        }
        if (!cluster.hasOtherMachines()) {
            for (String group : cluster.getLayout().listGroups()) {
                cluster.getGroup(group).saveDisks();
            }
        }
        Files.createFile(marker);
    }

    private Set<String> getIsolatableGroups(Network network) {
        return options.isolatableGroups().isEmpty() && network.switches().size() <= MAX_PROXIED_SWITCH_COUNT
                ? Set.copyOf(Hierarchy.listGroups(network))
                : options.isolatableGroups();
    }
}
