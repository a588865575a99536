package io.bulkhead.cli.lab;

import io.bulkhead.lab.generate.TopologyImporter;
import io.bulkhead.lab.generate.TrafficOptions;
import io.bulkhead.lab.generate.WorkloadGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code network import}. */
@Command(name = "import", description = "Turns a GraphML topology into a workload, and says what it had to assume.")
public final class NetworkImportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE.graphml", description = "The topology.")
    private Path file;

    @Option(names = "--domains", paramLabel = "N", description = "How many domains to divide it into (default: 4).")
    private int domainCount = 4;

    @Mixin
    private WorkloadOptions options;

    @Override
    public Integer call() throws IOException {
        TopologyImporter.Result imported = TopologyImporter.importFile(file, domainCount);
        TrafficOptions traffic =
                options.getTraffic(imported.topology().switches().size());
        PrintWriter out = spec.commandLine().getOut();
        out.println("Assumptions:");
        imported.assumptions().forEach(assumption -> out.println("  " + assumption));
        options.write(WorkloadGenerator.addTraffic(imported.topology(), traffic, options.getSeed()), out);
        return 0;
    }
}
