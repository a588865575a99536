package io.bulkhead.cli;

import static io.bulkhead.cli.TestDeployment.runCommand;
import static io.bulkhead.cli.TestDeployment.tryCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.bulkhead.agreement.DiskStore;
import io.bulkhead.deployment.Deployment;
import io.bulkhead.deployment.ProcessDirectory;
import io.bulkhead.deployment.ProcessNames;
import io.bulkhead.transport.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoreIT {
    private static final int SERVICE_USER_ID = 65_534;
    private static final Path EXAMPLE = Path.of("../examples/three-domains/network.json");

    @ParameterizedTest
    @ValueSource(strings = {"west", "parent"})
    void rejectsTheBackupOfAnotherDeployment(String group, @TempDir Path root) throws IOException {
        List<String> replicas = ProcessNames.getReplicaNames(group);
        Path backup = root.resolve("backup");
        Deployment other = new Deployment(root.resolve("other"));
        try (PortAllocator ports = new PortAllocator();
                TestDeployment servers = new TestDeployment(root)) {
            int firstPort = ports.allocatePort();
            runCommand("init", EXAMPLE, "--directory", servers.deployment.root(), "--first-port", firstPort);
            runCommand("init", EXAMPLE, "--directory", other.root(), "--first-port", firstPort);
            servers.start(replicas);
            servers.waitUntilReady(replicas);
            runCommand("backup", servers.deployment.getProcess(replicas.get(0)).path(), backup);
        }

        ProcessDirectory replica = other.getProcess(replicas.get(0));
        TestDeployment.Result result = tryCommand("restore", replica.path(), backup);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("is a backup of deployment");
        assertThat(replica.getDataDirectory()).doesNotExist();

        boolean isSuperuser = System.getProperty("user.name").equals("root");
        if (isSuperuser) {
            Files.setAttribute(replica.path(), "unix:uid", SERVICE_USER_ID);
        }
        runCommand("restore", "--other-deployment", replica.path(), backup);
        try (Stream<Path> files = Files.walk(replica.getDataDirectory())) {
            for (Path file : files.toList()) {
                assertThat(Files.getOwner(file)).isEqualTo(Files.getOwner(replica.path()));
            }
        }
    }

    @Test
    void rejectsATimeBeforeTheBackups(@TempDir Path root) throws IOException {
        Deployment deployment = new Deployment(root.resolve("deployment"));
        runCommand("init", EXAMPLE, "--directory", deployment.root());
        ProcessDirectory replica = deployment.getProcess("controller-parent-1");
        DiskStore.open(replica.getDataDirectory(), "group=parent").close();
        runCommand("backup", replica.path(), root.resolve("present"));
        String label = DiskStore.readBackupLabel(root.resolve("present")).replaceFirst("time_ms=", "time_ms=1");
        DiskStore.backUp(replica.getDataDirectory(), root.resolve("future"), label);

        assertThat(tryCommand(
                                "restore",
                                deployment.getProcess("controller-parent-2").path(),
                                root.resolve("future"))
                        .output())
                .contains("is before the backup's");
    }
}
