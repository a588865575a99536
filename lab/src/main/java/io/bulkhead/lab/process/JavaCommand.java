package io.bulkhead.lab.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A JVM to start with this JVM's runtime and class path. */
public record JavaCommand(List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
    static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    ProcessBuilder createProcessBuilder() {
        List<String> command = new ArrayList<>();
        command.add(JAVA);
        command.addAll(jvmOptions);
        command.add(mainClass.getName());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        // The environment keeps the long class path out of process listings.
        builder.environment().put("CLASSPATH", ClassArchive.CLASS_PATH);
        return builder;
    }

    /** Starts the JVM, and appends its standard output and standard error to {@code logFile}. */
    public Process start(Path logFile) throws IOException {
        return start(logFile, 0);
    }

    Process start(Path logFile, int niceness) throws IOException {
        ProcessBuilder builder = createProcessBuilder();
        builder.command().addAll(0, List.of("nice", "-n", Integer.toString(niceness)));
        return builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }
}
