package io.bulkhead.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the threads that every flow of a storm waits for precedence over the machine's other work. */
final class Niceness {
    private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);

    /** At -4, the least that the JVM can set, the controller's thread waited for a core for a fifth of a storm. */
    private static final String STORM_NICENESS = "-15";

    /** On a smaller machine, the controller and its helpers could starve the agreement. */
    private static final int MIN_CORE_COUNT = 16;

    private Niceness() {}

    /** Does nothing if the process may not lower its niceness. */
    static void prioritizeCurrentThread() {
        if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
            return;
        }
        try {
            Path threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
            new ProcessBuilder("renice", "-n", STORM_NICENESS, "-p", threadId.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            LOG.debug("Cannot set the niceness of a thread", e);
        }
    }
}
