package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.bulkhead.client.ClientConfig;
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
    void rejectsAMulticastMac() throws IOException {
        assertThat(validateExample(Map.of("02:00:00:00:00:01", "01:00:5e:00:00:01")))
                .contains("endpoint pmu: mac=\"01:00:5e:00:00:01\" is a multicast address");
    }

    @Test
    void rejectsSrlgIdsThatDifferOnlyInCase() throws IOException {
        assertThat(validateExample(Map.of(
                        "\"id\": \"lease-w1\"", "\"id\": \"lease-w1\", \"srlgs\": [\"duct-7\"]",
                        "\"id\": \"lease-w2\"", "\"id\": \"lease-w2\", \"srlgs\": [\"Duct-7\"]")))
                .contains("link lease-w2: srlgs has \"Duct-7\", and link lease-w1 has \"duct-7\"");
    }

    @Test
    void rejectsAnUnknownFieldOfTheClientFile() throws IOException {
        Path file = Files.writeString(
                directory.resolve("client.json"),
                "{\"url\": \"https://localhost:1\", \"URLs\": [], \"token\": \"secret\", \"ca_file\": \"ca.pem\"}");

        assertThatIOException()
                .isThrownBy(() -> ClientConfig.readFile(file))
                .withMessageContaining("unknown field \"URLs\"; the nearest is \"urls\"");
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
