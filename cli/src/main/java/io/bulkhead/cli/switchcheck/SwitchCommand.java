package io.bulkhead.cli.switchcheck;

import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.SwitchesConfig;
import io.bulkhead.model.network.NetworkFile;
import io.bulkhead.openflow.pipeline.LengthFilter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "switch", description = "Sets up and checks Open vSwitch on this host.")
public final class SwitchCommand {
    private static final int MIN_FILTER_MTU = 576;
    private static final int MAX_FILTER_MTU = 9_220;

    @Spec
    private CommandSpec spec;

    @Command(
            name = "check",
            description =
                    "Prints each wrong setting of this host's Open vSwitch bridges with its remedy, and exits with 1 if there is one."
                            + " It needs root, and changes nothing.")
    int checkSwitches(
            @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The domain's switches-DOMAIN directory.")
                    Path directory,
            @Parameters(
                            index = "1..*",
                            arity = "0..*",
                            paramLabel = "BRIDGE",
                            description = "The bridges to check. Default: all.")
                    String[] bridges,
            @Option(
                            names = "--network",
                            required = true,
                            paramLabel = "FILE",
                            description = "The deployment's network.json.")
                    Path networkFile)
            throws IOException {
        ProcessDirectory switches = new ProcessDirectory(directory.toAbsolutePath());
        BridgeCheck check = new BridgeCheck(
                Host::runLocalCommand,
                NetworkFile.read(networkFile),
                switches.readConfig(SwitchesConfig.class),
                switches.getCredentialsDirectory());
        List<String> checked = check.checkBridges(bridges == null ? List.of() : List.of(bridges));
        PrintWriter output = spec.commandLine().getOut();
        for (Fault fault : check.getFaults()) {
            output.println(fault.subject() + ": " + fault.description());
            fault.remedy().forEach(line -> output.println("    " + line));
        }
        output.println("Checked " + String.join(", ", checked) + ". Faults: "
                + check.getFaults().size());
        return check.getFaults().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(
            name = "filter",
            description =
                    "Writes the eBPF programs that drop a port's oversized frames, and select an access port's queues.")
    void writeLengthFilter(
            @Option(
                            names = "--mtu",
                            required = true,
                            paramLabel = "BYTES",
                            description = "host_mtu for an access port, and 4 more for a link to another domain.")
                    int mtu,
            @Parameters(paramLabel = "FILE", description = "The object file to write.") Path file)
            throws IOException {
        if (mtu < MIN_FILTER_MTU || mtu > MAX_FILTER_MTU) {
            throw new ParameterException(
                    spec.commandLine(), "--mtu=" + mtu + "; expected " + MIN_FILTER_MTU + " to " + MAX_FILTER_MTU);
        }
        Files.write(file, new LengthFilter(mtu).encodeObject());
    }
}
