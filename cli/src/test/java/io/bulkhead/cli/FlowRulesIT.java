package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bulkhead.cli.TestDeployment.Result;
import io.bulkhead.client.ApiJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Bidirectional and grouped flows, and alarms, in a lab of real processes, whose network has two disjoint paths. */
final class FlowRulesIT {
    private static final String RULES = " --protocol tcp --bandwidth-kbps 64 --max-latency-us 20000 --wait 60s";
    private static final String FORWARD = " --source pmu --destination pdc" + RULES;
    private static final String BACKWARD = " --source pdc --destination pmu" + RULES;

    private Path lab;

    @BeforeEach
    void startLab(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        lab = directory.resolve("lab");
        runCommand("lab", "up", "../examples/three-domains", "--directory", lab);
    }

    @AfterEach
    void stopLab() {
        runCommand("lab", "down", "--directory", lab);
    }

    @Test
    void keepsBidirectionalMembersDisjoint() throws IOException {
        runApiCommand(0, "flow put main-a --port 1 --bidirectional --diversity-group line-7" + FORWARD);
        runApiCommand(0, "flow put main-b --port 2 --bidirectional --diversity-group line-7" + BACKWARD);

        assertThat(runApiCommand(0, "flow get main-a")).contains("installed, forwarding", "pmu <> pdc", "line-7");
        assertThat(listBoundaryLinks("main-a")).containsExactly("lease-w1", "lease-e1");
        assertThat(listBoundaryLinks("main-b")).containsExactly("lease-e2", "lease-w2");
        assertThat(runApiCommand(1, "flow put replies --port 1" + BACKWARD))
                .contains("flow main-a", "opposite direction");
        assertThat(runApiCommand(
                        1, "flow put phasors-back --port 4713 --bidirectional" + BACKWARD.replace("tcp", "udp")))
                .contains("flow phasors", "opposite direction");

        for (int port = 3; port <= 8; port++) {
            assertThat(runApiCommand(
                            3, "flow put extra-%d --port %d --diversity-group line-7".formatted(port, port) + FORWARD))
                    .contains("no_diverse_path", "diversity_group line-7");
        }
        assertThat(runApiCommand(1, "flow put extra-9 --port 9 --diversity-group line-7" + FORWARD))
                .contains("diversity_group 'line-7'", "8 members");

        runApiCommand(0, "flow delete main-a");
        runApiCommand(0, "flow put replies --port 1" + BACKWARD);
        assertThat(listBoundaryLinks("main-b")).containsExactly("lease-e2", "lease-w2");
    }

    @Test
    void namesInteriorElementOfAlarm() {
        runCommand("lab", "fault", "cut", "--links", "west-ring-1", "--directory", lab);

        TestDeployment.waitUntil(
                "an alarm names the link", () -> runApiCommand(0, "alarm list").contains("(west-ring-1)"));
    }

    private List<String> listBoundaryLinks(String flowId) throws IOException {
        JsonNode flow = ApiJson.MAPPER.readTree(runApiCommand(0, "flow get " + flowId + " --json"));
        return flow.at("/paths/0/boundary_links")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    private String runApiCommand(int expectedExitCode, String command) {
        Object[] options = {"--client", lab.resolve("client.json"), "--retry-timeout", "60s"};
        Result result = tryCommand(Stream.<Object[]>of(command.split(" "), options)
                .flatMap(Stream::of)
                .toArray());
        assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
        return result.output();
    }
}
