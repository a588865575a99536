package io.bulkhead.gateway;

import io.bulkhead.deployment.ProcessDirectory;
import java.io.IOException;
import java.nio.file.Path;

/** The entry point of a gateway process. It needs no shutdown hook, since clients retry on another gateway. */
public final class GatewayMain {
    private GatewayMain() {}

    /** The only argument is the process directory. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        serveUntilTerminated(new ProcessDirectory(Path.of(arguments[0])));
    }

    public static void serveUntilTerminated(ProcessDirectory directory) throws IOException, InterruptedException {
        directory.selectNativeLibraryDirectory();
        Gateway.start(directory);
        Thread.currentThread().join();
    }
}
