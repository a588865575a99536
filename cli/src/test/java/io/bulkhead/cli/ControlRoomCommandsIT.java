package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.model.network.Link;
import io.bulkhead.model.network.NetworkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A flow's outage in a lab of real processes, as its alarms and its availability show it. */
final class ControlRoomCommandsIT {
    private static final String DESCRIPTION = "=Line 401, S\u00fcd";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    @AfterEach
    void stopLab() {
        runCommand("lab", "down", "--directory", root.resolve("lab"));
    }

    @Test
    void outageOutlastsAChangeOfTheParentsLeader() throws IOException {
        runCommand("lab", "up", "../examples/three-domains", "--directory", root.resolve("lab"));
        runApiCommand("flow", "describe", "phasors", DESCRIPTION);
        assertThat(runApiCommand("flow", "get", "phasors")).contains(DESCRIPTION, "installed");
        assertThat(runApiCommand("flow", "history", "phasors").lines())
                .last()
                .asString()
                .contains("installed");

        List<String> links = NetworkFile.read(Path.of("../examples/three-domains/network.json")).links().stream()
                .map(Link::id)
                .toList();
        applyFault("cut", "--links", String.join(",", links));
        waitUntil(
                "an alarm names the flow",
                () -> runApiCommand("alarm", "list", "--min-severity", "critical")
                        .contains("1 flow is down: phasors"));
        assertThat(runApiCommand("flow", "list", "--lost-paths", "--priority", "6"))
                .contains("phasors");
        applyFault("kill", "--controller", "parent", "--replica", "leader");
        applyFault("repair", "--links", String.join(",", links));
        waitUntil("the alarm is cleared", () -> !runApiCommand("alarm", "list").contains("flow_down"));

        assertThat(runApiCommand("alarm", "list", "--since", "2020-01-01"))
                .containsPattern("cleared .* flow_down +priority-6 +- +critical");
        assertThat(runApiCommand("flow", "availability", "phasors"))
                .containsSubsequence("phasors", "%", "OUTAGE FROM", "path_failed");
        runApiCommand("flow", "availability", "--csv", root.resolve("report.csv"));
        assertThat(Files.readString(root.resolve("report.csv"))).contains("phasors,\"'" + DESCRIPTION + "\",6,");
    }

    private void applyFault(Object... arguments) {
        runCommand(Stream.of(
                        Stream.of("lab", "fault"), Stream.of(arguments), Stream.of("--directory", root.resolve("lab")))
                .flatMap(part -> part)
                .toArray());
    }

    private String runApiCommand(Object... arguments) {
        return runCommand(Stream.concat(Stream.of(arguments), Stream.of("--client", root.resolve("lab/client.json")))
                .toArray());
    }
}
