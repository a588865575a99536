package io.bulkhead.lab.run;

import io.bulkhead.deployment.Hierarchy;
import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.Cluster;
import io.bulkhead.lab.cluster.FaultInjector;
import io.bulkhead.lab.cluster.HeapPolicy;
import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.evidence.EvidenceFiles;
import io.bulkhead.lab.judge.Judge;
import io.bulkhead.lab.judge.Measures;
import io.bulkhead.lab.judge.Report;
import io.bulkhead.lab.judge.TimeBounds;
import io.bulkhead.lab.judge.Violation;
import io.bulkhead.lab.process.Directories;
import io.bulkhead.lab.process.ResourceMonitor;
import io.bulkhead.lab.workload.Action;
import io.bulkhead.lab.workload.Event;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One scenario on a fresh cluster, from the first process to the verdict. */
public final class LabRun implements AutoCloseable {
    /**
     * A run fails if the judge finds a violation, or if a process exits that no event killed.
     *
     * @param isCorrect whether it passed, or only missed a time bound
     */
    public record Verdict(boolean isPassed, boolean isCorrect, String report, Measures measures) {}

    private final Workload workload;
    private final Scenario scenario;
    private final OutputDirectory output;
    private final Progress progress;
    private final PortAllocator ports = new PortAllocator();
    private final Set<String> compromisableGroups = new HashSet<>();
    private HeapPolicy heapPolicy = HeapPolicy.COLLECT_LATE;
    private TimeBounds timeBounds = TimeBounds.ENFORCED;
    private @Nullable Cluster cluster;
    private @Nullable String unexpectedExit;
    private List<Long> cutWallTimesMs = List.of();
    private long maxClockErrorNs;
    private long peakResidentBytes;

    public LabRun(Workload workload, Scenario scenario, OutputDirectory output, Progress progress) {
        this.workload = workload;
        this.scenario = scenario;
        this.output = output;
        this.progress = progress;
        for (Event event : scenario.events()) {
            if (event.action() instanceof Action.Compromise compromise) {
                compromisableGroups.add(compromise.controller());
            }
        }
    }

    public void setHeapPolicy(HeapPolicy heapPolicy) {
        this.heapPolicy = heapPolicy;
    }

    public void setTimeBounds(TimeBounds timeBounds) {
        this.timeBounds = timeBounds;
    }

    /** Plays the scenario on a new deployment for this machine, stops the cluster, and judges the evidence. */
    public Verdict execute(Slowdown slowdown, SwitchKind switchKind) throws IOException, InterruptedException {
        try (LabRun run = this) {
            run.playScenario(createDeployment(false, slowdown), switchKind);
        }
        return judgeEvidence();
    }

    /** Does the same as the first host of a deployment for several hosts. */
    public Verdict execute(LabDirectory directory, SwitchKind switchKind) throws IOException, InterruptedException {
        try (LabRun run = this) {
            run.playScenario(directory, switchKind);
        }
        return judgeEvidence();
    }

    /**
     * Creates a deployment for this machine.
     *
     * @param allowsAnyFault whether to prepare every group for isolation and compromise, or only as the scenario needs
     */
    public LabDirectory createDeployment(boolean allowsAnyFault, Slowdown slowdown) throws IOException {
        Set<String> groups = new HashSet<>();
        if (allowsAnyFault) {
            groups.addAll(Hierarchy.listGroups(workload.network()));
            compromisableGroups.addAll(Hierarchy.listGroups(workload.network()));
        }
        for (Event event : scenario.events()) {
            if (event.action() instanceof Action.Fail fail && fail.failure() == Action.Failure.ISOLATE) {
                groups.add(fail.controller());
            }
        }
        progress.report("creating the deployment");
        LabDirectory directory = new LabDirectory(output.getClusterDirectory());
        directory.createLocal(workload.network(), ports, groups, slowdown);
        return directory;
    }

    /** Starts the cluster, plays the scenario and writes the evidence. The cluster runs until {@link #close}. */
    public void playScenario(LabDirectory directory, SwitchKind switchKind) throws IOException, InterruptedException {
        playScenario(directory, switchKind, Procedure.NONE);
    }

    void playScenario(LabDirectory directory, SwitchKind switchKind, Procedure procedure)
            throws IOException, InterruptedException {
        directory.checkNetwork(workload.network());
        Cluster started = new Cluster(directory, output.getLogDirectory(), compromisableGroups, heapPolicy);
        cluster = started;
        FaultInjector injector = new FaultInjector(started);
        scenario.events().forEach(event -> injector.checkAction(event.action()));
        ResourceMonitor monitor = started.startResourceMonitor(output.getResourcesFile());
        try (monitor) {
            started.start(switchKind, progress);
            started.waitUntilReady(progress);
            ScenarioPlayer.Timing timing =
                    new ScenarioPlayer(started, injector, scenario, progress).play(workload.flows(), procedure, output);
            cutWallTimesMs = timing.cutWallTimesMs();
            maxClockErrorNs = timing.maxClockErrorNs();
        } finally {
            started.releaseOtherMachines(progress);
        }
        peakResidentBytes = monitor.getPeakResidentBytes();
        try {
            started.checkAlive();
        } catch (IOException e) {
            unexpectedExit = e.getMessage();
        }
    }

    public Verdict judgeEvidence() throws IOException {
        progress.report("judging the evidence");
        Report report = Judge.judge(workload, scenario, EvidenceFiles.read(output.root()), timeBounds);
        report.writeMeasures(output.root());
        List<String> lines = new ArrayList<>();
        lines.add("Peak resident memory on this machine: %.1f GiB".formatted(peakResidentBytes / 0x1p30));
        if (maxClockErrorNs > 0) {
            lines.add(
                    "Clock error of the switches on other machines: at most %.3f ms".formatted(maxClockErrorNs / 1e6));
        }
        RerouteTimeline.read(output.getMetricsDirectory())
                .ifPresent(timeline -> lines.addAll(timeline.formatLines(cutWallTimesMs)));
        lines.add(report.format());
        if (unexpectedExit != null) {
            lines.add("FAIL: " + unexpectedExit);
        }
        Files.write(output.getReportFile(), lines);
        return new Verdict(
                !report.hasViolations() && unexpectedExit == null,
                report.getViolationCounts().keySet().stream().allMatch(Violation::isTimeBound)
                        && unexpectedExit == null,
                String.join("\n", lines),
                report.getMeasures());
    }

    public Cluster getCluster() {
        return Objects.requireNonNull(cluster, "playScenario has not been called");
    }

    /** Stops every process, and deletes the deployment if this run created it. */
    @Override
    public void close() throws IOException {
        try (ports) {
            if (cluster != null) {
                cluster.close();
            }
            Directories.deleteTree(output.getClusterDirectory());
        }
    }
}
