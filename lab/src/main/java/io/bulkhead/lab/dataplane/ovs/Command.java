package io.bulkhead.lab.dataplane.ovs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** A short-lived external program. It can be started ahead of time, and then acts as soon as it gets its input. */
final class Command {
    private static final int MAX_QUOTED_ARGUMENT_COUNT = 6;

    private final List<String> arguments;
    private final Process process;

    Command(List<String> arguments) throws IOException {
        this.arguments = arguments;
        process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    }

    /** Runs a program with {@code inputLines} on its standard input, and returns its output. */
    static String run(List<String> arguments, List<String> inputLines) throws IOException {
        Command command = new Command(arguments);
        command.sendInput(inputLines);
        return command.awaitOutput();
    }

    static String run(List<String> arguments) throws IOException {
        return run(arguments, List.of());
    }

    void sendInput(List<String> lines) throws IOException {
        try (OutputStream input = process.getOutputStream()) {
            for (String line : lines) {
                input.write((line + "\n").getBytes(UTF_8));
            }
        }
    }

    String awaitOutput() throws IOException {
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int status = process.onExit().join().exitValue();
        if (status != 0) {
            List<String> quoted = arguments.subList(0, Math.min(arguments.size(), MAX_QUOTED_ARGUMENT_COUNT));
            throw new IOException(String.join(" ", quoted) + " exited with status " + status + ": " + output.strip());
        }
        return output;
    }
}
