package io.bulkhead.cli;

import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.gateway.GatewayMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "gateway", description = "Run one gateway: the HTTPS API and the web console.")
final class GatewayCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "The gateway's directory, as written by 'bulkhead init'.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        GatewayMain.serveUntilTerminated(new ProcessDirectory(directory));
        return 0;
    }
}
