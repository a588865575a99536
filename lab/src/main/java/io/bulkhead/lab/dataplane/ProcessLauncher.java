package io.bulkhead.lab.dataplane;

import java.io.IOException;
import java.util.List;

/** Starts a JVM with the lab's class path. The launcher owns the process: it keeps its output and stops it. */
@FunctionalInterface
public interface ProcessLauncher {
    ProcessHandle launch(String name, List<String> jvmOptions, Class<?> mainClass, List<String> arguments)
            throws IOException;
}
