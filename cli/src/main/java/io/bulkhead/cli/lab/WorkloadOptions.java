package io.bulkhead.cli.lab;

import io.bulkhead.lab.generate.GeneratedWorkload;
import io.bulkhead.lab.generate.TrafficOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that write a workload. */
final class WorkloadOptions {
    @Option(names = "--output", required = true, paramLabel = "DIR", description = "A new or empty directory.")
    private Path outputDirectory;

    @Mixin
    private TrafficMixin traffic;

    long getSeed() {
        return traffic.getSeed();
    }

    TrafficOptions getTraffic(int switchCount) {
        return traffic.getTraffic(switchCount);
    }

    void write(GeneratedWorkload workload, PrintWriter out) throws IOException {
        workload.write(outputDirectory);
        out.println(workload.formatSummary());
        out.println("Next: ./bulkhead lab run " + outputDirectory + " --scenario fiber-cut --output DIR");
    }
}
