package io.bulkhead.cli.lab;

import io.bulkhead.lab.Progress;
import io.bulkhead.lab.cluster.HeapPolicy;
import io.bulkhead.lab.cluster.Slowdown;
import io.bulkhead.lab.cluster.SwitchKind;
import io.bulkhead.lab.run.LabRun;
import io.bulkhead.lab.run.OutputDirectory;
import io.bulkhead.lab.workload.RandomScenario;
import io.bulkhead.lab.workload.Scenario;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "soak",
        description = "Like 'lab run', with random faults and operator changes. Saves the scenario under"
                + " DIR/workload, and memory and disk samples in DIR/resources.jsonl.")
final class SoakCommand implements Callable<Integer> {
    private static final int MAX_MINUTES = 7 * 24 * 60;

    /** The default limit takes hours to reach. This one takes minutes, so evictions run and later growth is a leak. */
    private static final int AUDIT_LOG_MIB = 1;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "A directory with network.json and flows.csv.")
    private Path workloadDirectory;

    @Option(names = "--minutes", defaultValue = "30", description = "The duration. Default: ${DEFAULT-VALUE}.")
    private int minutes;

    @Option(names = "--seed", defaultValue = "1", description = "Selects the scenario. Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Receives the evidence and logs.")
    private Path outputDirectory;

    @Mixin
    private TimeBoundsOption timeBoundsOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (minutes < 1 || minutes > MAX_MINUTES) {
            throw new IllegalArgumentException("--minutes=" + minutes + "; expected 1 to " + MAX_MINUTES);
        }
        Progress progress = new Progress(spec.commandLine().getErr());
        Workload given = WorkloadFiles.read(workloadDirectory);
        Workload workload = given.network().auditLogMib() != 0
                ? given
                : new Workload(given.network().withAuditLogMib(AUDIT_LOG_MIB), given.flows());
        Scenario scenario = RandomScenario.generate(workload, TimeUnit.MINUTES.toMillis(minutes), seed);
        OutputDirectory output = OutputDirectory.prepare(outputDirectory);
        output.saveWorkload(workload, scenario);
        LabRun run = new LabRun(workload, scenario, output, progress);
        run.setTimeBounds(timeBoundsOption.getTimeBounds());
        run.setHeapPolicy(HeapPolicy.COLLECT_EARLY);
        return RunCommand.printVerdict(run.execute(Slowdown.NONE, SwitchKind.SOFTWARE), spec);
    }
}
