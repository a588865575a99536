package io.bulkhead.cli.switchcheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;

/** Reads the switch host's state through its standard tools. */
interface Host {
    JsonMapper MAPPER = new JsonMapper();

    /** Returns the output of {@code command}, and throws if it fails. */
    String readText(String... command) throws IOException;

    default JsonNode readJson(String... command) throws IOException {
        return MAPPER.readTree(readText(command));
    }

    static String runLocalCommand(String... command) throws IOException {
        Process process = new ProcessBuilder(command).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", List.of(command)) + " failed: " + errors.strip());
        }
        return output;
    }
}
