package io.bulkhead.lab.behavior;

import io.bulkhead.lab.workload.Action.Behavior;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/** The file in a replica's directory through which the lab compromises it. It outlives a restart of the replica. */
public final class LieFile {
    private final Path path;

    public LieFile(Path replicaDirectory) {
        path = replicaDirectory.resolve("lie");
    }

    public void write(Optional<Lie> lie) throws IOException {
        Path temporary = path.resolveSibling("lie.tmp");
        Files.writeString(
                temporary,
                lie.map(told -> told.behavior() + " " + told.hasHonestCosts()).orElse(""));
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    }

    Optional<Lie> read() throws IOException {
        String text = Files.exists(path) ? Files.readString(path) : "";
        int separatorIndex = text.indexOf(' ');
        return separatorIndex < 0
                ? Optional.empty()
                : Optional.of(new Lie(
                        Behavior.valueOf(text.substring(0, separatorIndex)),
                        Boolean.parseBoolean(text.substring(separatorIndex + 1))));
    }
}
