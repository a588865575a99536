package io.bulkhead.lab.behavior;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bulkhead.adversary.Lie;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/** The file in a replica's directory through which the lab compromises it. It outlives a restart of the replica. */
public final class LieFile {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Path path;

    public LieFile(Path replicaDirectory) {
        path = replicaDirectory.resolve("lie");
    }

    public void write(Optional<Lie> lie) throws IOException {
        Path temporary = path.resolveSibling("lie.tmp");
        Files.writeString(temporary, lie.isPresent() ? MAPPER.writeValueAsString(lie.get()) : "");
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    }

    Optional<Lie> read() throws IOException {
        String text = Files.exists(path) ? Files.readString(path) : "";
        return text.isEmpty() ? Optional.empty() : Optional.of(MAPPER.readValue(text, Lie.class));
    }
}
