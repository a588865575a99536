package io.bulkhead.lab;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bulkhead.lab.cluster.LabDirectory;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabDirectoryTest {
    private static final String NETWORK = """
            {"domains": [{"id": "west"}],
             "switches": [{"id": "s1", "domain": "west"}, {"id": "s2", "domain": "west"}],
             "links": [{"id": "l1", "a": "s1", "b": "s2", "latency_us": 1, "capacity_mbps": 25}],
             "endpoints": []}
            """;

    @TempDir
    Path root;

    /** Releases before 0.5.0 stored the workload's rates unchanged. */
    @Test
    void labOfAnEarlierReleaseAcceptsOnlyItsOwnWorkload() throws IOException {
        LabDirectory lab = new LabDirectory(root);
        Files.writeString(Files.createDirectories(lab.getLabFile("switches")).resolve("network.json"), NETWORK);
        Path same = Files.writeString(root.resolve("same.json"), NETWORK);
        Path other = Files.writeString(root.resolve("other.json"), NETWORK.replace("25", "26"));

        assertThatCode(() -> lab.checkNetwork(NetworkFile.readWorkload(same))).doesNotThrowAnyException();
        assertThatThrownBy(() -> lab.checkNetwork(NetworkFile.readWorkload(other)))
                .hasMessageContaining("another network");
    }
}
