package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkCommandTest {
    @TempDir
    private Path directory;

    @Test
    void reportsEveryInvalidElement() throws IOException {
        assertThat(validateExample(Map.of(
                        "\"b\": \"west-2\"",
                        "\"b\": \"west-9\"",
                        "\"switch\": \"west-1\"",
                        "\"switch\": \"west-8\"",
                        "10.99.0.2",
                        "10.99.0.256")))
                .contains("west-9", "west-8", "10.99.0.256");
    }

    @Test
    void rejectsAddressesThatNoHostCanHave() throws IOException {
        assertThat(validateExample(Map.of("10.99.0.1", "169.254.1.1", "10.99.0.2", "239.1.1.1")))
                .contains("is the gateway address", "is a multicast");
    }

    @Test
    void rejectsSwappedCoordinates() throws IOException {
        assertThat(validateExample(Map.of(
                        "\"datapath_id\": 3",
                        "\"latitude\": 52.2, \"longitude\": 5.2",
                        "\"datapath_id\": 4",
                        "\"latitude\": 5.3, \"longitude\": 52.3")))
                .contains("switches carrier-1 and carrier-2", "swapped");
    }

    @Test
    void explainsConfigurationOfAnotherVersion() throws IOException {
        Files.writeString(directory.resolve("config.json"), "{\"name\": \"controller-parent-1\"}");

        assertThat(tryCommand("backup", directory, directory.resolve("backup")).output())
                .contains("group: is missing", "before 0.2.0");
    }

    private String validateExample(Map<String, String> replacements) throws IOException {
        String json = Files.readString(Path.of("../examples/three-domains/network.json"));
        for (Map.Entry<String, String> replacement : replacements.entrySet()) {
            json = json.replace(replacement.getKey(), replacement.getValue());
        }
        TestDeployment.Result result =
                tryCommand("network", "validate", Files.writeString(directory.resolve("network.json"), json));
        assertThat(result.exitCode()).as(result.output()).isOne();
        return result.output();
    }
}
