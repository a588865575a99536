package io.bulkhead.cli.lab;

import io.bulkhead.lab.generate.TopologyOptions;
import io.bulkhead.lab.generate.TrafficOptions;
import io.bulkhead.lab.generate.WorkloadGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "generate", description = "Writes a synthetic workload: a network, flows, changes and scenarios.")
final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private SizeOptions sizeOptions;

    @Mixin
    private WorkloadOptions options;

    @Override
    public Integer call() throws IOException {
        TopologyOptions size = sizeOptions.getSize();
        TrafficOptions traffic = options.getTraffic(size.switchCount());
        PrintWriter out = spec.commandLine().getOut();
        out.printf("Routing %,d flows to calibrate their bounds and the link capacities...%n", traffic.flowCount());
        options.write(WorkloadGenerator.generate(size, traffic, options.getSeed()), out);
        return 0;
    }
}
