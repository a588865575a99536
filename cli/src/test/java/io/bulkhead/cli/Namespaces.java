package io.bulkhead.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Runs shell commands on a machine of their own: new network, mount and PID namespaces, which end with the commands. */
final class Namespaces {
    /** Stands for the launcher, which would start a build. */
    private static final String LAUNCHER = """
            bulkhead() { "$java" -XX:TieredStopAtLevel=1 -cp "$classpath" io.bulkhead.cli.Main "$@"; }
            export -f bulkhead
            """;

    private Namespaces() {}

    static TestDeployment.Result runCommands(String commands, Map<String, String> environment, Path directory)
            throws IOException, InterruptedException {
        Path output = directory.resolve("output");
        ProcessBuilder builder = new ProcessBuilder(
                        "unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c", LAUNCHER + commands)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().putAll(environment);
        builder.environment()
                .put(
                        "java",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.environment().put("classpath", System.getProperty("java.class.path"));
        int exitCode = builder.start().waitFor();
        return new TestDeployment.Result(exitCode, Files.readString(output, UTF_8));
    }
}
