package io.bulkhead.cli.deployment;

import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.node.ControllerProcess;
import io.bulkhead.node.DomainFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "controller", description = "Runs one replica of the parent or of a domain, until SIGTERM.")
public final class ControllerCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "The replica's directory, from 'bulkhead init'.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        new ProcessDirectory(directory).selectNativeLibraryDirectory();
        ControllerProcess.run(directory, DomainFactory.STANDARD);
        return 0;
    }
}
