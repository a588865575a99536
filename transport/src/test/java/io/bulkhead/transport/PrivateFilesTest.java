package io.bulkhead.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @Test
    void syncsTheNewDirectoryTheContentAndTheRename(@TempDir Path root) throws IOException {
        Path file = root.resolve("credentials/key.pem");
        Path events = root.resolve("events.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            PrivateFiles.write(file, new byte[] {1});
            recording.stop();
            recording.dump(events);
        }

        assertThat(file).hasBinaryContent(new byte[] {1});
        assertThat(RecordingFile.readAllEvents(events).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> event.getString("path").replaceFirst("\\.\\d+\\.tmp$", "TEMPORARY"))
                        .filter(path -> Path.of(path).startsWith(root)))
                .containsExactly(root.toString(), root + "/credentials/TEMPORARY", root + "/credentials");
    }
}
