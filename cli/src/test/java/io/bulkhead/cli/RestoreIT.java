package io.bulkhead.cli;

import static com.google.common.base.Preconditions.checkState;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RestoreIT {
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rejectsTheBackupOfAnotherDeployment(@TempDir Path root) throws IOException {
        List<String> replicas = ProcessNames.getReplicaNames("west");
        Path backup = root.resolve("west.backup");
        Deployment other = new Deployment(root.resolve("other"));
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            int firstPort = ports.allocatePort();
            runSetupCommand("init", EXAMPLE, "--directory", servers.deployment.root(), "--first-port", firstPort);
            runSetupCommand("init", EXAMPLE, "--directory", other.root(), "--first-port", firstPort);
            servers.start(replicas);
            servers.waitUntilReady(replicas);
            runSetupCommand(
                    "backup", servers.deployment.getProcess(replicas.get(0)).path(), backup);
        }

        assertThat(tryCommand("restore", other.getProcess(replicas.get(0)).path(), backup)
                        .exitCode())
                .isEqualTo(1);
    }

    /** Throws no {@link AssertionError}, which would count as the expected failure. */
    private static void runSetupCommand(Object... arguments) {
        TestDeployment.Result result = tryCommand(arguments);
        checkState(result.exitCode() == 0, result.output());
    }
}
