package io.bulkhead.cli.deployment;

import io.bulkhead.cli.lab.NetworkImportCommand;
import io.bulkhead.model.network.Network;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "network",
        description = "Checks a network file, applies it to a running deployment, or imports one.",
        subcommands = {NetworkApplyCommand.class, NetworkImportCommand.class})
public final class NetworkCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "validate", description = "Checks a network file, and prints its size.")
    void validateNetwork(@Parameters(paramLabel = "NETWORK", description = "The network.json file.") Path file)
            throws IOException {
        Network network = NetworkChecks.readNetwork(file);
        spec.commandLine()
                .getOut()
                .printf(
                        "%s is valid: %d domains, %d switches, %d links (%d between domains), %d endpoints, %d SRLGs%n",
                        file,
                        network.domains().size(),
                        network.switches().size(),
                        network.links().size(),
                        network.links().stream().filter(network::isBoundary).count(),
                        network.endpoints().size(),
                        network.srlgs().size());
    }
}
