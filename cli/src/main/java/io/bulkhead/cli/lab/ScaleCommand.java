package io.bulkhead.cli.lab;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.bulkhead.lab.generate.WorkloadGenerator;
import io.bulkhead.lab.workload.Target;
import io.bulkhead.lab.workload.Workload;
import io.bulkhead.lab.workload.WorkloadFiles;
import io.bulkhead.model.network.Domain;
import io.bulkhead.model.network.Network;
import io.bulkhead.simulator.check.Violation;
import io.bulkhead.simulator.scale.Phase;
import io.bulkhead.simulator.scale.ScaleRun;
import io.bulkhead.simulator.scale.Tier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "scale",
        description = "Loads a workload in the simulator, cuts SRLGs, and prints the CPU time of each tier and the"
                + " memory. Exits with 1 on a violation.")
final class ScaleCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD", description = "A directory with network.json and flows.csv.")
    private Path workloadDirectory;

    @Option(
            names = "--srlg",
            split = ",",
            paramLabel = "ID",
            description = "The SRLGs to cut at once (default: long-haul-1).")
    private List<String> srlgs = List.of(WorkloadGenerator.LONG_HAUL_SRLG);

    @Option(names = "--no-regions", description = "Run two tiers, even if the network has regions.")
    private boolean ignoresRegions;

    @Option(names = "--plans", description = "Build contingency plans, as a deployment does by default.")
    private boolean hasPlans;

    @Override
    public Integer call() throws IOException {
        Workload workload = WorkloadFiles.read(workloadDirectory);
        Network network = ignoresRegions ? removeRegions(workload.network()) : workload.network();
        List<String> cutLinkIds = new ArrayList<>();
        for (String srlg : srlgs) {
            if (!network.srlgs().contains(srlg)) {
                throw new ParameterException(
                        spec.commandLine(), "--srlg=" + srlg + "; expected an SRLG of the network");
            }
            cutLinkIds.addAll(new Target.Srlg(srlg).getLinkIds(network));
        }
        ((Logger) LoggerFactory.getLogger("io.bulkhead")).setLevel(Level.ERROR);
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                Locale.ROOT,
                "%,d domains, %,d switches, %,d flows%n",
                network.domains().size(),
                network.switches().size(),
                workload.flows().size());
        out.println("phase   virtual s   CPU s: parent  regions  domains    other");
        try {
            printResult(new ScaleRun(network, workload.flows(), hasPlans, this::printPhase).run(cutLinkIds));
            return 0;
        } catch (Violation violation) {
            out.println("violation: " + violation.getMessage());
            return 1;
        }
    }

    private static Network removeRegions(Network network) {
        List<Domain> domains = network.domains().stream()
                .map(domain -> new Domain(domain.id(), null, domain.kind()))
                .toList();
        return new Network(domains, network.switches(), network.links(), network.endpoints());
    }

    private void printPhase(Phase phase) {
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "%-7s %9.1f %15.2f %8.2f %8.2f %8.2f%n",
                        phase.name(),
                        phase.durationNs() / 1e9,
                        phase.getCpuTimeNs(Tier.PARENT) / 1e9,
                        phase.getCpuTimeNs(Tier.REGIONS) / 1e9,
                        phase.getCpuTimeNs(Tier.DOMAINS) / 1e9,
                        phase.getCpuTimeNs(Tier.OTHER) / 1e9);
    }

    private void printResult(ScaleRun.Result result) {
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                Locale.ROOT,
                "before the cut: %,d flows refused, %,d routes, %.1f GiB of live heap%n",
                result.refusedCount(),
                result.routeCount(),
                result.heapBytes() / (double) (1 << 30));
        List<Long> timesNs = result.rerouteTimesNs();
        out.printf(Locale.ROOT, "the cut: %,d flows affected, %,d restored", result.affectedCount(), timesNs.size());
        if (!timesNs.isEmpty()) {
            out.printf(
                    Locale.ROOT,
                    "; virtual p50 %d ms, p99 %d ms",
                    timesNs.get(timesNs.size() / 2) / 1_000_000,
                    timesNs.get((int) (timesNs.size() * 0.99)) / 1_000_000);
        }
        out.printf("%nno violation%n");
    }
}
