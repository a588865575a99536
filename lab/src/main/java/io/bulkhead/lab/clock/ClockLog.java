package io.bulkhead.lab.clock;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bulkhead.model.io.JsonFields;
import io.bulkhead.model.io.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Function;

/** One JSON line for each round of a {@link ClockFollower}, with the bound on the error since the line before. */
public record ClockLog(Path file) {
    public static ClockLog inDirectory(Path logDirectory) {
        return new ClockLog(logDirectory.resolve("clock.jsonl"));
    }

    void append(long timeNs, long offsetNs, long errorNs) throws IOException {
        ObjectNode line = JsonNodeFactory.instance.objectNode();
        line.put("time_ns", timeNs).put("offset_ns", offsetNs).put("error_ns", errorNs);
        Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Returns the bound on the clock's error from {@code fromNs} to {@code untilNs}, on the first machine's clock. */
    public long readMaxErrorNs(long fromNs, long untilNs) throws IOException {
        long maxErrorNs = 0;
        for (JsonFields line : JsonFiles.readLines(file, Function.identity())) {
            if (line.getLong("time_ns") >= fromNs) {
                maxErrorNs = Math.max(maxErrorNs, line.getLong("error_ns"));
            }
            if (line.getLong("time_ns") >= untilNs) {
                return maxErrorNs;
            }
        }
        throw new IOException(file + " ends before the run does, so the clock's error has no bound");
    }
}
